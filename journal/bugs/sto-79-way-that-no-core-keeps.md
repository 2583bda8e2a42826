# STO-79: A policy is refused for good although it allows a way (open)

- **Found by** an independent model tester, as a lead. The simulator shows it.
- **Showed as** "the policy forbids every path" between two cores with 125 ways, for a policy that allows one of them.
- **Cause.** A core keeps at most 50 segments from one origin, and any other member 32. They are chosen without the policy, which never leaves the host.
  They leave a way round each one link, member or domain, but not round every combination.
- **Not fixed.** No attempt was built. Finding the way needs beacons on request, which is a new protocol. Calling no refusal final where a share is full would deliver
  no more, and in a large network every payment that its policy truly forbids would wait out its timeout and be told to try again.
- **Test.** `sto_79_no_refusal_is_final_while_the_policy_allows_a_way_that_no_core_keeps` is expected to fail.
