# RT-21: The payer never looked for a path that both ends allow

- **Found by** an independent model tester.
- **Showed as** 70 of 70 payments on a network that the receiver forbids, with no fault, while its answers took an allowed way.
- **Cause.** The preference only filtered the 32 paths that were looked up under the payer's own policy. It also lived in the peer, so a reload or ten idle minutes ended it.
- **Fix.** [A steered route](../keeping-to-shared-paths.md) has the paths of two lookups, and the endpoint keeps the preference.
- **Cost.** One more route for each receiver's policy. The first payments wait up to a third of a second for it.
- **Tests.** `tests/system/policy/test_payer_looks_for_a_path_that_both_allow.py`, `a_preferred_path_that_the_route_lacks_is_looked_up_before_anything_leaves`, `a_preference_outlasts_its_session_and_a_new_policy`.
