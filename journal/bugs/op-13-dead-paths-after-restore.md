# OP-13: Senders stayed on dead paths after a member was restored from a backup

- **Found by** an independent model tester.
- **Showed as** no payment for as long as was watched, though a new sender got through at once.
- **Cause.** The held hop fields were under a forwarding key that the member had lost. A stranded sender only asked for
  other links, never for newer segments over the same ones.
- **Fix.** After 3 s of a sender's complaints, and then every 16 s, the route's sets are read anew, within the host's
  ration of lookups. A first fix did so only once the ways round the suspects had failed. The script still failed: a
  path that is not yet suspected always seemed to be left.
- **Test.** `a_sender_that_gets_through_on_no_path_gets_newer_segments_over_the_same_links`.
