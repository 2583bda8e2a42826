# STO-21: After a change of ISD-AS, old segments blocked all registration

- **Found by** an independent model tester.
- **Showed as** a member that nobody could pay under its new ISD-AS until its data folder was emptied.
- **Cause.** Its store kept up segments that ended at the old name. They went into every request, which the core refused whole.
- **Fix.** A store leaves out segments that another member has shelved, from its log and from its siblings.
- **Cost.** None.
- **Test.** `tests/system/reloads/test_member_is_reached_under_a_new_isd_as.py`.
