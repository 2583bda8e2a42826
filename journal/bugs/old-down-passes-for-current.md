# An old "down" passed for current

- **Found by** an independent model tester.
- **Showed as** nothing yet: it was read from the code, and then shown in the simulator. An answer left a link out
  without being partial.
- **Cause.** A "down" counted as certain even if its signer had no fresh report, and might have taken it back.
- **Fix.** The link is still left out, but the answer is partial unless an end that lists it has a fresh report.
- **Test.** `a_down_from_a_member_that_has_fallen_silent_makes_the_answer_partial`.
