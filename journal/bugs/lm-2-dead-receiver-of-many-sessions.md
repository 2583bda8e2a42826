# LM-2: A dead receiver of many sessions stopped its sender

- **Found by** an independent model tester.
- **Showed as** 3 to 4 s of delay for payments to healthy hosts, from 5 s after a receiver of 1,000 sessions was killed.
- **Cause.** Whenever one session had an expired message, its peer swept the backlog of all its sessions, three times.
- **Fix.** The backlog counts the messages that were given up. It drops dead pieces from the fronts of its queues at once, since admission reads the oldest piece.
  It sweeps the rest only once they may be half of it. Withdrawn messages count too, whose pieces used to stay until something expired.
- **Tests.** `a_message_that_expires_costs_no_more_where_many_sessions_wait_for_a_dead_receiver` counts the entries at 50 and 500 sessions.
  In [the tester's case](../../tests/system/messages/test_dead_receiver_of_many_sessions_holds_up_no_other.py) the slowest payment went from 3,769 ms to 21.
- **Cost.** Up to half of a backlog can be dead pieces, which count as waiting bytes. On fresh seeds the trials' figures are those of the old code: see [GR-1](gr-1-each-policy-moved-all-sessions.md).
