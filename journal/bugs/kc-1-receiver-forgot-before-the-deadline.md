# KC-1: A receiver forgot a key before its deadline, and booked it twice

- **Found by** a model tester.
- **Showed as** two bookings of a message that was stored at two gateways, of which one was down for longer than the receiver's `--keep`.
- **Cause.** Only a sent key's retention counted from its deadline. Rounds make that enough for one sender, and not for two.
- **Fix.** A received verdict or operator's void counts from the deadline too, unless a ledger has it.
- **Test.** `a_receiver_remembers_a_key_until_its_deadline_for_another_gateway_that_has_stored_it`, which failed before. Two tests and the seeded trials need a receiver that forgets a stored message, and now give it a crowded log.
- **Another fault that those showed.** With `--keep 10m` a log never counted as crowded for this, so a member's times could keep it full.
- **Cost.** Such a key is written again once in each `--keep`.

## The second fix: crowding shortens only `--keep`

- **Showed as** the same double booking, at a crowded log, and from payers on 4f7809c1. A model tester read both in the code, and the simulator repeated them.
- **Cause.** A crowded log dropped its largest members' deadlines together with `--keep`. A deadline that was not told counted as none.
- **Fix.** No log forgets a key before its deadline. A full one refuses new keys, first of the member that has most, as it did before. A deadline that is not told counts as 7 days, the longest that 4f7809c1 stores a message from one request.
- **Cost.** A member can have 68 million keys whose deadlines are to come, at a receiver with no ledger. For a payer on 4f7809c1 that is 110 a second for a week. Such keys can keep the log crowded, so that other large members' go 10 minutes past their deadlines. Each that is written again pauses forgetting for 1 ms, so millions of them can have those members refused too.
- **Tests.** The one above now has a crowded case, and `so_it_does_for_payers_that_do_not_tell_the_deadline`. Both booked twice before.
  Half of the forgetting trials' seeds have an uncrowded receiver again. The two tests that need a forgotten stored message now prolong it in doubt, or let the receiver run past its deadline.

## A start with the clock ahead

- **Showed as** stored messages that ended `not_sent` at once, in the simulator, from a model tester's lead.
- **Cause.** A running gateway ends one only if the wall clock and its running time agree. A start took the wall clock's word for how long it had been down.
- **Fix.** That time counts only once a replica's clock agrees, which the host asks anyway. Until then the message waits, unoffered, for at most the time that it had left at its last round.
- **Not chosen.** Running time alone would keep every message that expires in an outage `unknown` for as long again.
- **Cost.** While no replica answers after a start, such a message is `unknown`. A DELETE ends it. Replicas that share the wrong clock confirm it.
- **Tests.** `nor_does_a_start_with_such_a_clock`, and `test_start_with_a_fast_clock_ends_no_stored_message.py`.
