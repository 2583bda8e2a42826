# LG-3, RA-2: A paid key was `not_sent`, or paid again, once `--keep` had passed

- **Found by** a model tester.
- **Showed as** 200 and later 503 for one and the same POST; a second booking for a repeat with a timeout and a far deadline (LG-3b), or after a DELETE that came too late (RA-2); `not_sent` for a key that was forgotten and then known again (LG-3c).
- **Cause.** Four pieces of code handled a later deadline, and two wrote it down. The horizon was checked only for a key that the log lacked.
- **Fix.** One step, `cover`, records the latest deadline before any reply, and forgetting goes by that alone. A record keeps the horizon of the time when its key came in. `Book::check_complete` is the one test of both.
- **Test.** The first two in `settle/trials/proofs.rs`, and the forgetting in `edges.rs`.
- **Cost.** A repeat with a later deadline writes a record, and waits for it.
- **A wrong guess.** At first such a repeat got 507 on a full disk. An existing test showed that clients give each repeat a fresh deadline, and must still learn a verdict. A deadline within 60 s now waits in memory until there is room.
- **Left.** A restart while the disk is still full loses that deadline. Once the key is forgotten, and if no key with a later one has been, that request gets `not_sent` in place of 404.
