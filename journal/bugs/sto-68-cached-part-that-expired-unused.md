# STO-68: A cached part that expired unused was not fetched anew

- **Found by** an independent model tester, as a lead: with segments of 20 s, core sets stayed marked partial for up to 24 s after a partition had healed.
- **Showed as** the same with no fault at all, at a core's replica that was asked every 4 s. Other sets lacked the successors of expired segments and were not marked.
- **Cause.** A view noticed expiry only among the segments that it had judged trusted. If it was made anew after the expiry, as when the replica's own shelf
  changed, the expired ones were left out as untrusted. Nothing then called the part doubtful, and it served until its recheck after 30 s.
- **Fix.** Those count as expired too (`lookup/view.rs`), so the asker waits for the source.
- **Cost.** If that source is dead, such an asker waits up to 0.7 s for an answer marked partial, as others did already.
- **Test.** `a_cached_part_that_has_expired_unused_is_fetched_anew_for_the_next_asker`, which failed without the fix.
