# TR-29: With two dead cores, a revocation stayed among one core's members

- **Found by** an independent model tester. It is a gap in the fix of [TR-21](tr-21-news-stops-at-a-dead-core.md).
- **Showed as** a revoked host's payments acknowledged under the other core for all of 28 s. Under a single core, one member on 0.2 did the same to the others.
- **Cause.** A member's further ways led only to other cores and to two members below its own, so each core's members formed an island. And it
  stopped dialling at the first far end that answered, although that one might be cut off itself, or relay nothing.
- **First fix.** A member got ways to its core's first four members, the hubs, and each hub to other cores' hubs. A member whose own cores are silent dials all its
  far ends, and compares with each at once. News still stopped below a core if its hubs and four other cores had no replica either: any short list can be all dead.
  Two cores that ran could miss each other too, since each kept to the few that it had picked.
- **Fix.** Every member holds a way to every other, or to [a draw of 96](../capping-ways.md), and dials along them until a core of its domain answers. A core dials all cores of a domain while one of its picks there is silent.
  The ways between hubs are gone.
- **Not chosen.** Ways to those members alone that the hosts have looked up: a member whose hosts only receive has none, and a busy one has most.
- **Then.** Two cases were left, and both cures looked too dear. Each is cheap if only those pay who need it.
  - A member dials about 15 a second, so a revocation was late behind ninety dead members. If all dialled faster, dead cores would cost 420 × 420 handshakes. But only the decision's *author*
    has something to tell. It now dials all at once, which is one handshake for each of the others. That alone was still late, since a dead core takes seconds to notice; the author also skips the second wait of 1 s.
  - A further way had no spare. A core has spares only for its own segments, to its members and to other cores, so giving those adds about one domain's share of the ways, and does not double them.
- **Last.** A way to a member below another core had no spare for its last part, so news stopped if those parts were cut both ways. Cores now give each other spares too, and pass them on.
  That can double the stored ways, which is why it was put off; a revocation that stops is worse. `a_revocation_takes_second_links_below_two_dead_cores` was its expected failure.
- **Left.** A new member has its draw [within seconds](../calm-by-cause.md), but replacements come 32 every 10 s. In a larger network, one whose ways all lead to and from dead members is cut off. So is one whose ways and spares are all cut, since nobody
  can make another while the cores are dead. If the author dies too, others pass its news on at 15 dials a second.
  On a starved machine, where silence proves little, cores are dialled after 10 s, hubs after 20 and the others not at all.
- **Cost.** One stored segment for each member drawn, in every replica, and as many checks in a segment's life
  and after new keys. Not measured at full size. One new message, which 0.2 skips.
- **Test.** `a_revocation_reaches_the_only_other_member_that_runs`, `a_revocation_reaches_every_member_while_no_core_has_a_replica`,
  `a_revocation_passes_three_dead_members_beside_the_only_core`, `a_revocation_reaches_every_member_in_time_if_the_cores_die_at_that_moment`,
  `a_revocation_is_in_time_although_ninety_members_die_at_that_moment`, `a_revocation_takes_second_links_past_a_dead_core_and_dead_hubs`,
  and `tests/system/revocation/test_passes_two_cores_without_replicas.py` for the transport's part.
