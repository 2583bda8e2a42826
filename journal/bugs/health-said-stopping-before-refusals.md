# The test of a planned stop took any alarm for the start of refusals

- **Found by** CI, on a busy machine. It did not fail in 24 runs alone.
- **Showed as** 503 where `sigterm_finishes_what_is_under_way_at_both_ends` expects 507.
- **Cause.** `/health` now says "stopping" from the signal on, but clients are served until the last delivery has ended. The test's POST fell between the two. With 200 ms added there, it failed 4 times of 4.
- **Fix.** The alarm says when new payments are refused, and the test waits for those words, for the same second as before. With the 200 ms it then passed 4 times of 4.
