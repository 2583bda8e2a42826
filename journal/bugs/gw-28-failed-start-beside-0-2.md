# GW-28: A failed start took the log of an idle gateway of release 0.2, and kept that release from starting again

- **Found by** an independent model tester, in the fix for GW-16.
- **Showed as** five payments without a line, and a rollback that was refused after a start with a wrong policy.
- **Cause.** With no lines in the log, the renamed file and its lock were not looked for. And the audit file was opened
  first, so every failed start left a log of version 2.
- **Fix.** The lock is tried in any case. The audit file is opened after the listener and the host, and closed if the start
  fails later.
- **Test.** `an_idle_gateway_of_release_0_2_keeps_its_log_though_its_file_is_renamed`,
  `a_start_that_fails_leaves_no_log_for_an_earlier_release_to_refuse`.
- **Since 0.3.** The second test is `a_start_that_fails_leaves_no_files_for_an_earlier_release_to_refuse`.
