# FO-25: A peer stayed silent for good once its way had grown by over a second

- **Found by** an independent model tester.
- **Showed as** "not sent" for every payment, although every probe was answered, after a line came back 650 ms longer each way.
  The fix of [KN-4](kn-4-overload-ends-unknown.md) had caused it.
- **Cause.** An answer that had queued for over a second did not end a silence. Only a path's first late answer could show
  that the delay was no queue, and only for eight paths at once.
- **Fix.** That of [FO-27](fo-27-reroute-taken-for-a-queue.md). Rationed probes stay on a path that answers.
- **Tried and failed.** Believing that on a swamped host too: a full queue has a steady delay, and 1,093 of 2,000 messages ended unknown
  after the overload had passed.
- **Test.** `peers_are_paid_again_over_ways_that_have_grown_by_more_than_a_second`.
