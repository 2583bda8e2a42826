# TR-29: With two dead cores, a revocation stayed among one core's members

- **Found by** an independent model tester. It is a gap in the fix of [TR-21](tr-21-news-stops-at-a-dead-core.md).
- **Showed as** a revoked host's payments acknowledged under the other core for all of 28 s. Under a single core, one member on 0.2 did the same to the others.
- **Cause.** A member's further ways led only to other cores and to two members below its own, so each core's members formed an island. And it
  stopped dialling at the first far end that answered, although that one might be cut off itself, or relay nothing.
- **Fix.** A member gets ways to its core's first four members, the hubs. Cores ask each other for theirs, and each hub also gets ways to those. A member
  whose own cores are silent dials all its far ends, and compares with each at once.
- **Not chosen.** The long list for every member, which would be some 50 segments each at full size, anew after each rollover.
- **Left.** News stops below a core if its four hubs have no replica either, and none of the four other cores has. On a starved machine, where silence
  proves little, cores are dialled after 10 s and members after 20.
- **Cost.** Up to eight stored segments for a member in place of four, and 64 for a hub or a core. A core asks up to 16 others every 10 minutes. While
  a member's cores are silent it keeps a connection to each far end. No new message.
- **Test.** `a_revocation_reaches_every_member_while_no_core_has_a_replica`, `a_revocation_passes_three_dead_members_beside_the_only_core`,
  `a_revocation_reaches_every_member_in_time_if_the_cores_die_at_that_moment`, and `repro/run TR-29` for the transport's part.
