# MV-1: Two root holders of three could not move a BIC behind a cut

- **Found by** CI, once, on 27459e5c. `test_root_holder_counts_after_its_certificate_ends` waited 40 s in vain for `tessa name give --move`, which is part of its set-up.
- **Rate.** The whole test then passed 40 runs of 40, and so did 8829f26e. Its set-up alone, up to 190 at once, failed in 1 run of 2,100: the command exited with 2 for all of 15 s.
- **Cause, most likely.** The test cut the first holder off too early. A first gift needs two holders of three, so the set-up could end before the third had heard the first.
  A holder on a new disk cannot tell that it has lost nothing until it has heard both others, and a holder whose certificate the first had not yet seen is no witness there, so it needs a handover. Refusing is right in both cases, and lasts as long as the cut.
- **Evidence.** With either holder's replica paused from before the gift until the cut, the command exited with 2 each time, in one run each. It said "yet to be handed over by" the first holder, or "has yet to hear them from the other holders".
  The two failures that were seen did not keep the command's words, so that they had this cause is inferred.
- **Fix.** In the test alone: the two holders each repeat the gift before the cut, which needs their votes. With that, both paused runs moved the BIC. No limit or verdict has changed.
