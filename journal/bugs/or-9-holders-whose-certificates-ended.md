# OR-9: One root holder of three became a quorum when the others' certificates ended behind a cut

- **Found by** a model tester.
- **Showed as** a former owner paid 87 s after a move, with certificates of 30 s.
- **Cause.** A holder that is no core counts as a witness only while a chain of it is held, since a root's name need not be a member's.
- **Fix.** That of [OR-6](or-6-change-of-root-holders.md). The handover guards every change of the witnesses, whatever its cause.
- **Test.** `tests/system/names/test_root_holder_counts_after_its_certificate_ends.py`.
