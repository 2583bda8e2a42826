# AD-9: `trc publish` exited 0 though no replica had the TRC

- **Found by** an independent model tester.
- **Showed as** a stolen root that stayed in force, with no alarm.
- **Cause.** The command both installs and publishes, and took every outcome for success.
- **Fix.** An update ends by the same rule as a ban, `Taken::check`, wherever the folder lists replicas. A first TRC or a reset, which no replica takes from a command, says that it is in this folder only.
- **Cost.** A script that publishes an update from an offline folder now sees exit code 2.
- **Test.** `an_update_that_no_replica_has_taken_is_not_published`. `a_base_trc_that_was_away_for_a_moment_is_no_trust_reset` publishes with no replica as part of its set-up, and now expects that refusal.
