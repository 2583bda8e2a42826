# MV-1: Two root holders of three could not move a BIC behind a cut (open)

- **Found by** CI, once, on 27459e5c. `test_root_holder_counts_after_its_certificate_ends` waited 40 s in vain for `tessa name give --move`, which is part of its set-up.
- **Rate.** The whole test then passed 40 runs of 40, and so did 8829f26e. Its set-up alone, up to 190 at once, failed in 1 run of 2,100: the command exited with 2 for all of 15 s.
- **Cause.** Not known. That run did not keep the command's words, and the 1,780 that would have all passed. The rate is too low to say whether 8829f26e has it.
- **Test.** The same, unchanged, so it can fail CI again. No former owner was paid.
