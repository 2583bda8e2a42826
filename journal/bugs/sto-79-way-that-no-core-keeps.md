# STO-79: A policy is refused for good although it allows a way (partly fixed)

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
