# TR-21: A revocation stopped at a core whose replicas were all dead

- **Found by** an independent model tester of the fix for [TR-2](tr-2-news-stopped-at-a-dead-parent.md). 0.2 does the same.
- **Showed as** revoked hosts paying on held paths, to and from a member none of whose cores had a running replica.
- **Cause.** Such a member had control paths only to its own cores.
- **Fix.** A core gives each member four of its segments beforehand, to other cores or else to other members. While no
  core answers, the speaker dials along those. A dead far end leaves its connection open for a minute, so the transport
  now says when a call goes unanswered.
- **Not chosen.** Cached core segments: a member whose hosts only receive has none. A standing connection to a further
  core: one more handshake for every member at each start and rollover.
- **Left.** See [TR-29](tr-29-two-dead-cores.md), which widened the ways.
- **Cost.** For each member, a small question every 10 minutes (six in its first minute), and a dozen signature checks and four stored segments
  when the answer changes. Two new kinds of trust message, which 0.2 skips.
- **Test.** `new_roots_reach_a_member_none_of_whose_cores_has_a_replica`,
  `ways_past_the_cores_outlast_a_restart_of_all_replicas_at_once`, and `tests/system/revocation/test_passes_a_core_without_replicas.py` and `tests/system/revocation/test_passes_the_only_core_without_replicas.py` for the transport's part.
