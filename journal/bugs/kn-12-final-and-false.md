# KN-12: "No path" could be final and false

- **Found by** the project's own records.
- **Showed as** a final refusal on one core's answer of useless segments, or before a detour that took over 6 s.
- **Cause.** Only an empty answer was put to a second core. And a refusal by policy was not watched.
- **Fix.** The question that precedes a final refusal ([STO-11](sto-11-stale-cache-final.md)) is marked, and every
  server on its way asks two cores where it would ask one. A refusal ends as soon as a late detour is saved. Before that
  it stands, and is true of the segments that exist: nothing tells a detour that is stuck at a member without replicas
  from none.
- **Cost.** A new field in questions, which 0.2 skips.
- **Test.** `one_cores_useless_segments_do_not_make_a_refusal_final`.
