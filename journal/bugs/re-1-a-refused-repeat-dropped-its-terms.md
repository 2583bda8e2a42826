# RE-1: A repeat at a full outbox was told `stored`, and its terms were dropped

- **Found by** a model tester.
- **Showed as** 202 for a repeat whose address was not added, or whose `after` or signature was ignored. A record had 5,312 of 32,232 such repeats.
- **Cause.** A refused POST got its key's outcome by a comparison of its own, of the receiver, the body and the deadline alone.
- **Fix.** It now goes through `take_repeat` like any other, but may open or prolong nothing. So an address is added at a full outbox, and what cannot be obeyed gets 500. If its terms cannot be read, or the client may not pay what it adds, an open key gives no outcome.
- **Test.** `test_repeat_at_a_full_outbox_is_obeyed_or_refused`.
