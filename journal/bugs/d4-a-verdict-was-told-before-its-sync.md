# D4: A verdict was told before it was on disk

- **Found by** a model that listed the documents' promises: the manual calls `acknowledged` final, and the protocol let it be `unknown` again.
- **Showed as** just that after a crash, in 5 of 200 seeded trials. It lasts for as long as the receiver is down, or for good if that has lost its log.
- **Cause.** The reply did not wait for the sync, since the arbiter would repeat the verdict.
- **Fix.** That shortcut is deleted.
- **Test.** All seeded trials now check that no log takes a verdict back.
- **Cost.** Each payment waits for one more commit at its payer. While the payer's disk hangs, a verdict is `unknown`.
- **Also found.** The change moved the trials' random numbers, and a trial of the hand-over failed. Without the change it failed on 10 of 12 other seeds, so that rule was mended first.
