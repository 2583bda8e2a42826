# DR-7: A planned stop aborted while `/health` was being asked

- **Found by** an independent model tester.
- **Showed as** exit 134 in 7 of 8 stops.
- **Cause.** The pages' thread polled the snapshot, whose timers belong to a runtime that had ended.
- **Fix.** The runtime takes the snapshot, and the thread waits on a channel. If that closes, the page says "stopping".
- **Test.** `a_page_outlasts_the_runtime`.
