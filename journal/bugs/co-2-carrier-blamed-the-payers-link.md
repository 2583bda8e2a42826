# CO-2: A lossy carrier that said "your own link is down" was never left

- **Found by** an independent model tester.
- **Showed as** 106 to 232 of 1,200 payments on a carrier that dropped half, 2 to 14 s after it began.
- **Cause.** A link that an unsigned notice named took all the blame, also when each such notice was refuted a moment later.
- **Fix.** `Route::is_explained_by`: a notice clears other links only if its link can be left, and its last notice has not just proved false.
- **Test.** The first in `tests/system/failover/test_false_notices_hold_no_flow_on_a_lossy_carrier.py`.
