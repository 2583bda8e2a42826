# DN-1 to DN-3: Three failures of the black-box checks, all as old as 0.4

- **Found by** the audit and the record under load, and traced by a model that wrote none of the code. None is fixed.
- **Wrong guess.** That the new lock file (d8a932ea) or the deleted shims (b1fa07b9) had caused them. Each test below fails alike on 7ac72b3e and 282fbe11.

## DN-1: The end of a drain looks like a restore

- **Showed as** `nothing_crashes`: a `host grant` was refused, since `tessa.json` "is back to what it was before an earlier edit".
- **Cause.** The audit drains a link by editing the member's own folder, and never exports. A grant that falls within the drain records that edit. The drain's end then gives the file an edition that the chain knows, which is what [AD-3's guard](ad-3-grant-from-a-restored-folder.md) refuses. An export ends the refusal, and the manual now says to make one.
- **Test.** `test_grant_is_renewed_after_a_drain`.

## DN-2: The same settings count as later

- **Showed as** `everything_recovers`: replicas alarmed that "another replica runs with later settings".
- **Cause.** Replicas compare how many acts their folder had when they read it. One that reloads an edit by hand reads no act for it. A later `pki` command records the act, and a replica that then restarts counts one more than its siblings, with the same files. A reload of all ends it.
- **A fix** would count an edit that is not yet recorded, as the next command will.
- **Test.** `test_replicas_with_the_same_settings_raise_no_alarm`.

The audit still edits without exporting, so a run can break either rule in this way. Seed 2 met DN-1 in all three further runs, at the member that it had drained, and so did 7ac72b3e's own audit of that release. The run that met DN-2 was not kept: this cause gives the same words from the audit's own steps.

## DN-3: A link's alarm outlasts its fault at a quiet host

- **Showed as** O3 in the record of seed 7. A core's node was killed for 0.7 s just before the load ended, and 37 s later a gateway still alarmed that it avoided the cores' link.
- **Cause.** Acks clear a convicted link, and a host that sends nothing gets none. The alarm needs only the conviction to be 10 s old, and ends when the losses are forgotten: after 66 s in one run.
- **Rate.** Seed 7 broke O3 in 1 of 3 runs of 282fbe11 and in none of 3 of 7ac72b3e, on a busy machine, which is too few to tell them apart. The test failed in 6 of 6 runs of the first and in the one run of the second.
- **Test.** `test_link_alarm_ends_at_a_quiet_host`.
