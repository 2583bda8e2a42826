# LO-1: The first of three root holders to upgrade raises an alarm (open)

- **Found by** an independent model tester.
- **Shows as** "payments by name to domain 1 are refused" on its replicas until the second holder has upgraded, in 3 runs of 3. An operator who waits for `ok` never goes on. Payers on 4f7809c1 were not refused; upgraded ones were not tried.
- **Cause,** by the alarm's text. Holders on 4f7809c1 give no word on names, and one of three is no quorum.
- No fix has been tried, and it has no test.
