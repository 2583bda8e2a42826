# MSG-12: A full inbox gave unknown in place of "not sent"

- **Found by** an independent model tester.
- **Showed as** ten unknown payments over a sound path, none of them delivered.
- **Cause.** "No room" was about a packet and bound the receiver to nothing, so the message stayed in doubt.
- **Fix.** The receiver returns such a message, which is final for its number.
- **Test.** `what_a_full_inbox_turns_away_is_not_sent_and_does_not_go_round_and_round`.
