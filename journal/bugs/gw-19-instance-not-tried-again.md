# GW-19: A silent instance was not tried again, though the timeout had room

- **Found by** an independent model tester.
- **Showed as** 503 after 0.85 s of 5, with six instances of which the first was restarting.
- **Cause.** An instance was queued again only if it had been given its full patience. Every `NoPaths` also counted as
  final, even busy or partial ones.
- **Fix.** Every failure that may pass is queued again, with a growing pause, while half a second is left.
- **Test.** `an_instance_is_tried_again_unless_its_failure_is_final`.
- **Since 0.3.** The test is `a_silent_instance_is_tried_again_after_the_others_have_refused`.
