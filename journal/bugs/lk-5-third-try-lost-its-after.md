# LK-5: A message was booked although the key that it followed was never sent

- **Found by** a model tester.
- **Showed** with a first try in doubt, a second that gave `after`, and a third that gave none.
- **Cause.** A try takes `after` from the key's record. The second had none yet, and the third took its place.
- **Fix.** A request takes it from the try that it replaces.
- **Limit.** A try that waits is not in the log. After a restart it has never been, so the next must give `after` itself. [RK-5](rk-2-to-6-terms-that-were-dropped.md) ended that.
- **Test.** `test_third_try_keeps_the_after_of_the_second.py`.
