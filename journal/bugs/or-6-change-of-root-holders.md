# OR-6: A change of root holders in a partition had a former owner paid

- **Found by** a model tester of the operator's runbooks. The manual advised that very ban.
- **Showed as** a former owner paid 10 s after a confirmed move, once the second of two holders had banned the first, or published a TRC without it.
- **Cause.** Each process took the witnesses from its own bans and TRC at once, so the two sides had quorums that did not meet.
- **Fix.** `control/src/trust/names/handover.rs`. A replica saves which witnesses are in charge. New ones give no word and confirm nothing until a quorum of the former has told its table and knows of the change. Only witnesses count quorums now; all others get one word a domain.
- **Cost.** No rule can tell a holder that is gone from one that is cut off, so a ban no longer ends a lapse. `tessa name give --take-over` does, and says what it risks.
- **Test.** `tests/system/names/test_change_of_root_holders_has_no_former_owner_paid.py`.
- **The first version** still [inferred a handover in several ways](nh-1-handovers-that-nobody-made.md).
