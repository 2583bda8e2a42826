# FO-18: A stale notice on the healthy path sent a flow back to the hostile link

- **Found by** an independent model tester.
- **Showed as** 14 to 50 payments on the hostile link again, 10 s after it was left, if the spare had had one hiccup.
- **Cause.** Answered messages did not refute a notice on the current path, and a noticed path ranked below every other.
- **Fix.** Any answer refutes an earlier notice. A notice alone drives no peer from a path that answers onto one that is
  barred or convicted.
- **Cost.** After a real cut, a flow with only barred spares moves one RTO later.
- **Test.** `a_notice_on_the_path_that_works_sends_no_flow_back_to_a_hostile_link`.
