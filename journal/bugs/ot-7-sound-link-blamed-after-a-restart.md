# OT-7: A sound link was avoided and reported for a minute after a carrier's rolling restart

- **Found by** a model tester.
- **Showed as** "messages get lost on it" at a gateway, 35 s after the routers were back.
- **Cause,** traced on real processes. A path under a router's notice is not put on trial to clear an alarm. A flow that wanted no other path then planned no more, and the notice's end, 10 s later, woke nobody.
- **Fix.** A flow whose host reports links keeps planning once a second while any of its paths has a convicted link.
- **Wrong guess.** That the trials of slightly faster paths crowded this one out.
- **Tests.** `a_spare_link_that_lost_packets_and_was_noticed_is_cleared_once_the_notice_ends`, and `tests/system/health/test_no_link_stays_blamed_after_a_rolling_restart.py`.
