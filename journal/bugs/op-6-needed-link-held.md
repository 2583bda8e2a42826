# OP-6: A link that was needed stayed held down after flapping

- **Found by** an independent model tester.
- **Showed as** 12 to 31 s without a payment, when the other parent was banned or lost its own link to the core.
- **Cause.** A segment through a banned member counted as a way out. News of the cut came only by the cores, which the
  member no longer reached. And the call that ends the parent's hold was considered once, before the need arose.
- **Fix.** Only trusted segments count, a member that is cut off floods its children, and the need is judged again at
  each record and each change of trust.
- **Test.** `a_held_link_returns_when_the_other_way_is_cut_further_up`, and `tests/system/failover/test_flapping_link_is_used_after_a_ban.py` for the ban. A first
  version of the test passed without the fix: with two cores, the news came over the held link.
