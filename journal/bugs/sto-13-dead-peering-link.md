# STO-13: A dead peering link stayed in answers (partly fixed)

- **Found by** an independent model tester.
- **Showed as** (a) gRPC answers that list it long after it was signed down; (b) paths over it while the replicas of
  both its ends were stalled.
- **Cause.** (a) Entries list every peering link, up or not, and stock clients get no link states. (b) Servers judge the
  links between hops, and a peering link joins two answers.
- **Fix.** (b) An answer to a host names the members on it that have no fresh report, and the host makes no new path
  over a link between two of them. (a) is open. Leaving such links out of entries did mend it, but caused [STO-25 and
  STO-26](sto-25-returned-peering-link.md), which were worse, and was undone. Withholding the segments would take their
  other paths too. Untried: keeping a second signed version of each segment for stock clients.
- **Test.** `a_peering_link_whose_ends_both_fell_silent_makes_no_new_path`. `repro/store/sto13a` shows what is open.
