# STO-35: Ended chains went round a member's replicas, and froze its hosts

- **Found by** the independent audit, seed 13001. Release 0.2 does not have it.
- **Showed as** six hosts that stood still for up to 76 s, again and again, each from a restart of one of its replicas. Their messages were
  refused, and their senders were told up to 76 s late. The other replicas used over half a core each, and up to 45 MiB. It needed a rollover and a
  revoked key over a minute before, and lasted until the next revocation or rollover anywhere.
- **Cause.** A starting replica reads ended chains from its log. Until its clock has witnesses it drops nothing (STO-4), and it did not look again afterwards.
  Its siblings fetched those chains, took them as of when they were first verified, and dropped them at once. One that rested on the revoked key was
  refused, so each change of trust had them read that replica again. Every turn went to the hosts as news, and each chain cost them two signature checks.
- **Fix.** A replica whose clock is confirmed takes no trust material that it would drop at once. One that gains its witnesses drops what it has kept.
- **Left.** Nothing. The hosts' part is [STO-43](sto-43-replica-floods-a-host.md).
- **Wrong guesses.** The lab's collector, and the disk. A restart from an old disk does not show it: that disk lacks the new TRC, so its chains count as verified now.
- **Test.** `ended_chains_that_a_sibling_keeps_are_not_fetched_for_ever`, `what_was_kept_for_want_of_a_sure_clock_goes_once_there_is_one`.
  On six real members, 23 of 72 samples after restarts had a spinning replica, and none with the fix.
