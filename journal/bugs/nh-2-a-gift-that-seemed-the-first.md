# NH-2: A gift that seemed the first had a root holder vouch for a former owner

- **Found by** a model that read the fix for [WN-6](wn-4-wn-6-telling-a-new-domain.md).
- **Showed as** a name that led to its former owner. The holder had lost its disk and its folder's names, and gave a BIC while it heard nobody who had any. A member that had missed a move then returned.
- **Cause.** Nothing tells that from a new domain, and the first claim made the holder whole for good.
- **Fix.** It vouches only for what was decided since that claim, until it has heard all who could know better (`control/src/trust/names/origin.rs`). An earlier entry lapses the domain's names. The date is in the seal too, since a host would otherwise use such an entry on the 3 s of word that it has.
- **The same mistake** was in a holder that had missed every gift and banned the other. Its seals now cover no BIC.
- **Not chosen.** Refusing a first gift until everybody has been heard. One neighbour that has yet to start, or runs 0.3, would make `--take-over` a habit.
- **Tests.** `tests/system/names/test_gift_that_only_seems_the_first_revives_no_former_owner.py` and `test_root_holder_that_missed_every_gift_vouches_for_none.py`.
- **Cost.** None in a domain that is new.
