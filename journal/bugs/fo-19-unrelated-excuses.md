# FO-19: The checker excused unknown outcomes for faults that could not explain them

- **Found by** an independent model tester.
- **Showed as** exit 0 for 304 unknown outcomes, after a cut on none of the flow's paths, or with the receiver's clock
  0.5 s off. It is what FO-10 left.
- **Cause.** Any link's failure excused every flow, and a wrong clock or a lie counted like being cut off.
- **Fix.** Only a link on a path that the flow had just used excuses it, and only an end that is stopped or isolated.
- **Test.** `busy_when_overloaded_is_broken_by_an_unknown_that_no_fault_explains`.
