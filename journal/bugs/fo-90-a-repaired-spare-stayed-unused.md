# FO-90: A protected flow never returned to its repaired spare

- **Showed as** two copies that shared a link for good, after the separate spare had been signed down and up again.
- **Cause,** from reading. A path that is signed down is no candidate, so a peer that missed none of the others never compared its paths again for it.
- **Fix.** A peer that lacks any of its route's paths looks again each second, and a spare that shares less goes on trial ([link health](../link-health.md)). The flow is apart again after 2.3 s.
- **Test.** `a_protected_flow_returns_to_its_repaired_spare`.
