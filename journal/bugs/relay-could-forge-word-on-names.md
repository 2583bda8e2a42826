# A parent or core that lied could keep a former owner in use

- **Found by** reading, as the fresh word was built.
- **Cause.** Word was unsigned, and said nothing of what the table should hold.
- **Fix.** It counts only beside a root holder's recent [seal](../seals.md), which has the costs.
- **Tests.** `a_parents_word_reaches_hosts_only_with_a_root_holders_seal` in `tessa-control`, and `a_relay_that_withholds_a_move_keeps_the_former_owner_in_use_only_until_the_last_seal_ends` in `tessa-trust`. No real process was made to lie.
- **The first version** let a liar stretch the bound to 22 s, which we had counted as 17 s. [It is now 8 s](../seals.md#from-17-s-to-8-s): `no_lie_keeps_a_former_owner_in_use_for_eight_seconds`, and for the cost `seals_cross_eight_relays_without_a_gap_for_one_check_a_second`.
