# STO-8: Parted cores hid a saved segment

- **Found by** an independent model tester.
- **Showed as** (a) answers that lacked a segment saved at the member's own second core; (b) "no path exists" for a
  member that had joined on the far side.
- **Cause.** (a) A second core was asked only after an empty answer. (b) A core took a member without a certificate for
  absent, although the cut also kept the certificate away.
- **Fix.** (a) The reports show which cores are apart ([STO-1](sto-1-isolated-core.md)), and a server then asks each
  side and unites the answers. Asking again after every partial answer was the other choice, but overload makes answers
  partial too. (b) A core takes nobody for absent while another of its domain has no fresh report.
- **Cost.** While a core is dead, a mistyped ISD-AS of its domain ends in "no path is known yet" at the timeout, not in
  a refusal at once.
- **Test.** That of STO-1, `every_replica_of_a_core_asks_both_sides_of_a_parted_domain` and
  `a_core_that_has_lost_another_takes_no_member_for_unknown`.
- **Again under stalls,** as a tester noticed. A server that was run late looked for no sides, since reports lapse there for no
  reason. A core's answer now names the cores that it has no way to, and those are asked however late the server runs.
  `a_starved_server_asks_both_sides_of_a_parted_domain` failed for a core; for a member it passed before, too.
