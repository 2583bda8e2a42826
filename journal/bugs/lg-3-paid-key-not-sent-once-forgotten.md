# LG-3, RA-2: A paid key was `not_sent`, or paid again, once `--keep` had passed

- **Found by** a model tester.
- **Showed as** 200 and later 503 for one and the same POST; a second booking for a repeat with a timeout and a far deadline (LG-3b), or after a DELETE that came too late (RA-2); `not_sent` for a key that was forgotten and then known again (LG-3c).
- **Cause.** Four pieces of code handled a later deadline, and two wrote it down. The horizon was checked only for a key that the log lacked.
- **Fix.** One step, `cover`, records the latest deadline before any reply, and forgetting goes by that alone. A record keeps the horizon of the time when its key came in. `Book::check_complete` is the one test of both.
- **Test.** The first two in `settle/trials/proofs.rs`, and the forgetting in `edges.rs`.
- **Cost.** A repeat with a later deadline writes a record, and waits for it.
- **Two wrong guesses.** At first such a repeat got 507 on any full disk. An existing test showed that clients give each repeat a fresh deadline, and should still learn a verdict. So a deadline within 60 s waited in memory until there was room.
  A restart lost it, and once the key was forgotten that request got `not_sent` in place of 404.
- **The second fix.** That exception is gone. New keys stop 512 KiB before the log's room ends, and repeats write their deadlines there: over a thousand of them, if answers are short. Past that, and on a disk that fails or hangs, they get 507, which tells them to GET the key.
  Raising the horizon at each start would have needed no room, but would give 404 for every POST that a crash had lost.
- **Its tests.** `a_repeat_that_is_told_a_verdict_on_a_full_disk_is_never_not_sent` and `a_failing_disk_gives_a_verdict_only_for_the_deadlines_that_it_has`. They replace an expected failure that asked a disk which stores nothing to remember a deadline.
- **The first of them found another fault.** A log whose segment was due to end never noticed a full disk, since each failed draft put off the look at its room. It used up what was set aside for open keys.
