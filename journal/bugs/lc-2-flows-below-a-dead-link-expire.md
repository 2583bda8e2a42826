# LC-2: Members below a dead link stop paying when their segments expire (open)

- **Found by** an independent model tester.
- **Shows as** `not_sent`, with busy path servers, from 17 s after a carrier's only link to the core is cut, where segments live for 20 s. With the default lifetime the cut must last for hours.
- **Cause,** a guess from the code. Lookups are told busy, and only an answer turns a route to the map.
- **Tried.** [An unfinished patch](../patches/map-without-a-core.patch) for the neighbouring rests of CO-6 and XT-4 fails its own new test, and `a_refusal_by_policy_ends_soon_after_a_permitted_path_has_come`.
- **Test.** `test_members_below_a_dead_link_meet_after_their_segments_expire.py` expects the failure.
