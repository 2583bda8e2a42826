# FO-5: A full inbox caused a storm of resends

- **Found by** an independent model tester.
- **Showed as** 224 MB on the line for 1,000 payments of 2,425 bytes, all of them unknown.
- **Cause.** Each message went again every 50 ms, by itself, until its deadline.
- **Fix.** [They are returned](msg-12-full-inbox.md), and a returned message puts a turnstile before its session's
  messages of that size. One passes every 50 to 400 ms, and two for each that the receiver keeps, the newest first.
- **Cost.** Room that comes free is noticed up to 400 ms later.
- **Test.** `what_a_full_inbox_turns_away_is_not_sent_and_does_not_go_round_and_round`,
  `what_has_waited_for_room_follows_soon_once_there_is_some`.
