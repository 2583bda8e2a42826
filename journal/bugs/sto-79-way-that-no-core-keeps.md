# STO-79: A policy is refused for good although it allows a way

- **Found by** an independent model tester, as a lead. The simulator shows it.
- **Showed as** "the policy forbids every path" between two cores with 125 ways, for a policy that allows one of them.
- **Cause.** A core keeps at most 50 segments from one origin, and any other member 32. They are chosen without the policy, which never leaves the host.
  They leave a way round each one link, member or domain, but not round every combination.
- **Fix.** Before a refusal is final, the host searches the links of the segments that it holds. If they join to a way that the policy allows, the reason is
  `NotKept`, which is not final and says what to do. Where they do not, the refusal is as prompt as before.
- **Left.** The message is not delivered: authenticators tie a hop to its segment, and beacons on request would be a new protocol. The refusal is still final and false if the way needs a link that
  is on no held segment. We had expected 50 segments to cover the 60 links of the first test, and they do not. A sequence that demands a roundabout way can be missed too.
- **Not chosen.** To call no refusal final where a share is full. In a large network every payment that its policy truly forbids would wait out its timeout.
- **Cost.** Such a message waits out its timeout. So does one whose way the links show but no beacon can take, as across two domains that have not admitted each other.
- **Tests.** `no_refusal_is_final_while_the_links_of_kept_segments_show_a_way`, which failed without the fix, and `where_every_segment_is_kept_the_links_allow_a_way_only_if_there_is_a_path`.
  `sto_79_no_refusal_is_final_while_the_policy_allows_a_way_that_no_core_keeps` is still expected to fail.

## The second fix: claim only what is known

On a network of mostly parents and cores, with half the carriers denied, 8 of 100 pairs were still refused finally and falsely. No search of held links can mend that,
since the host cannot know of links that it was never shown. The fault was the claim, not the refusal.

- **Fix.** A refusal that rests on segments says "no allowed path is known" (`NoneAllowed`), and is as prompt as before. "Forbids every path" is left to what the policy alone proves.
- **Deleted.** The search (`combine/unkept.rs`), `NotKept`, and their two tests in `combine`. Such a message no longer waits out its timeout for a segment that nobody will keep.
- **Measured.** In the simulator a host's first such refusal takes 1.1 s, for four lookups and 448 signatures, and later ones under 0.2 s.
- **Left.** The message is still not delivered. That needs beacons on request.
- **Tests.** The two above are now `a_way_over_known_links_that_is_not_kept_is_promptly_called_unknown` and `a_way_that_no_core_keeps_is_promptly_called_unknown_and_not_forbidden`. The second was the expected failure.

## The third fix: deliver it

- **Fix.** The host searches a map of links, and has the way [signed on request](../ways-on-request.md). A refusal is final only if the map shows no way.
- **Left.** A way through a member on 0.3 is not found. The refusal names that member.
- **Tests.** The two above are now `a_way_over_known_links_that_is_not_kept_is_signed_on_request` and `a_way_that_no_core_keeps_is_found_on_the_map`, and demand a path.
  `on_request.rs` has renewals, cuts, new keys and limits. `sto79_allowed_way_that_no_member_keeps.py` failed before it, with no payment sent.

## The fourth fix: a guess is not final

- **Showed as** a payment that ended after 2 s, although the only allowed way led through a member whose replicas were restarting or slow.
- **Fix.** "One may lead through ISD-AS" is no longer final. The sender waits until its own deadline, and the route searches again when that member's list comes.
- **Cost.** Beside a member on 0.3, a payment that its policy truly forbids waits out its timeout.
- **Left.** A way that nobody keeps cannot be signed by a member that is dead or on 0.3. The reason says so, and claims no absence.
- **Test.** `a_member_without_the_map_is_named_and_waited_for_only_if_a_way_could_cross_it`. It used to demand the final refusal, against the promise that such a one is true.
- **Why the rest stays.** A hop's authenticator depends on those before it and takes the member's key, so a way that was never signed needs every member on it. Only routers that sign could help, and they hold no signing key.
  `known_issue_a_way_that_nobody_keeps_leads_through_a_member_without_replicas` shows it.
