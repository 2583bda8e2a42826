# TR-50: A TRC that was published ahead of its start made every replica unhealthy

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** two false alarms at every member until the start: a ban that "rests on a replaced root", and a certificate that "no CA has renewed". Payments went on.
- **Causes.** `publish` signs decisions again with the coming root, which the present TRC lacks just as it lacks a replaced one. And the coming TRC cuts each certificate's trust short, though no CA can issue under it yet.
- **Fix.** A coming root proves a decision. While a TRC is to start within a certificate's trust, the alarm goes by the certificate's own end.
  That alone would have left no warning of a CA that lacks its export for the new root, so that CA now raises one itself.
- **Cost.** None.
- **Tests.** `tests/system/health/test_trc_ahead_of_its_start_raises_no_alarm.py` and `a_ca_that_is_not_ready_for_a_coming_root_says_so_before_its_start`, which failed without the fix.
