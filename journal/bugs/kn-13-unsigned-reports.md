# KN-13: Reports are unsigned, so one core can keep a dead link in answers (partly fixed)

- **Found by** the project's own records.
- **Showed as** a limit in the manual: 7 s at a member with a second core, 25 s a hop without one, or until expiry if
  neither end can sign.
- **Cause.** A server took one core's word for which link states are current, and heard from a second core only in its
  turn.
- **Fix.** While lookups wait, a member asks a second core too, every 1.5 s, and fetches any record that it names. A member
  below one core reaches the second along the ways that it has for trust news. The first lookup after a pause waits for it.
- **A link wholly below the liar** stayed in answers for the 85 s that an independent model tester watched, with a patched core, although a second core was asked.
  Both ends sent their records only to the liar. A member with one core now also hands its record to one that it reaches past that, which costs it a handshake.
  Test: `..._that_lies_wholly_below_it`, which failed without the fix.
- **A network with one core** has no second to ask. There every speaker compares its link states each second with the first two hubs, which are the same for all.
  That needs no new message, and no lookup waits for it. It costs each member two connections, and each of those hubs one for every member. Networks with more cores are untouched.
- **Left.** A core that lies, where no other core or hub answers: they are dead, or the liar drops what goes there or withholds the ways to them.
  To refuse lookups then would make every core's failure an outage. Signed reports would have every server with lookups check
  about 500 signatures a second among 420 members. A hash chain would be cheap, but like a signature it dates a report by the
  wall clock, and 2 s of skew do not fit into the 5 s beside 1.5 s of detection and the reports' way. Neither was built.
  Nor was the one way that a sole core could not defeat by withholding: every server asks the members on the segments that it serves. That takes a connection
  for each pair of members that pay each other. So this remainder is open, and not shown to be beyond repair.
- **Cost.** A sixth more questions for reports while lookups wait, and each replica dials a second core. The first lookup
  after 3 s without any takes up to 0.4 s longer.
- **Test.** `a_core_that_hides_a_link_state_keeps_no_dead_link_…`: `at_a_member_with_a_second_core` and `at_a_member_without_a_second_core`.
  Two earlier versions passed without the fix, since an honest core held the segments and left them out.
  `if_no_other_core_can_be_asked` was expected to fail until the hubs came, and `the_only_core_hides_no_dead_link_while_one_of_two_hubs_runs` is new with them.
- **Dead hubs.** Members kept to the same two hubs although both were dead. They now take the first two of 16 members that answer, which costs up to 14 handshakes each when a hub dies.
  `…_if_no_hub_can_be_asked_either` was the expected failure, and holds.
- **Still open.** A core that also drops what the link's ends tell others: `known_issue_the_only_core_hides_no_dead_link_although_it_drops_…`. No further witness helps against that, and only signed reports would.
  They could do without the wall clock, if each member signed a digest of the askers' tokens. But a server would have to refuse unsigned reports, which are all that an earlier build sends or relays.

## A second attempt: not fixed

What was left is two cases. One can have no fix, and is now among [the promises' assumptions](../../docs/promises.md#they-assume). The other can, so it stays a known issue.
Below, S is a server, and K the only member that S and the link's ends all reach.

### A liar's own link: no fix can exist

The link joins K and E. Compare two runs:

| | E's replicas | The link | K |
| --- | --- | --- | --- |
| 1 | Are down | Is up | Says truly that it is up |
| 2 | Run | Is dead | Says what it said in run 1, and drops what E sends |

S gets the same packets in both. A probe does not tell them apart: what E's router returns is not authenticated, so K can make it. So S serves the link in both runs or in neither.
It must in run 1, since promise 2 keeps a segment retrievable through crashes, and E's hosts are paid meanwhile: `a_link_is_served_on_the_word_of_one_end_while_the_other_has_no_replica`.
The same holds for any lying end, core or not.

*Premise:* of E's machines only replicas speak to other members' servers with its key. Were routers or hosts to do so too, run 1 would have them silent as well, or be a member with stock routers.
*To refute this,* name a packet that S gets in one run and that K can neither make nor drop in the other.

### A link between two others: a fix exists, and was not taken

The link joins E and D. K can drop whatever they say, so the only cure is to **refuse a link without recent, authenticated word from one of its ends**. The earlier test could not have passed with any fix:
it also wanted the live link beside the dead one, and S cannot know which is which. It now takes a refusal.

That word comes from the end itself, or signed through K.

| Rule | Result |
| --- | --- |
| Only a report that came from the end itself counts. [Built](../patches/first-hand-reports.patch), crudely: while lookups wait, a server asks every member that it has a way to | The dead link is no longer served. 76 of the simulator's 241 other tests fail. Most were not traced; the likely cause is that a server has no way to most members, which a real version would take from the segments that it serves |
| The same, done well | To serve all segments, a server must ask an end of every link: at least 88 members on `tessaline.topo`, 165 on `transit.topo` and 109 on `global.topo`, by a matching of their links. It asks two cores today. For a network whose members all pay each other, that is about 37,000 to 114,000 connections from speakers alone, a question on each every 3 s, and a handshake before a cold lookup. A member on 0.4 answers such a question only if it is a core |
| Reports signed over the askers' tokens | A core on 0.4 relays no signature. While such cores are served, the liar poses as one. Afterwards it works, for about 500 checks a second at each server |
| Link states signed anew every second, which 0.4 does relay | Only the wall clock dates them. A server must allow 2 s of skew, and may be 2 s wrong itself, which with 1.5 s of detection is over 5 s. Each would also go to every disk and host |
| Two cores must agree | The second repeats what the first told it, and 0.4 does not say where a report came from |
| Flood link states over every link | Helps only where a way avoids K |

**Every such rule takes away something that works.** Let K be honest, all links be up, and packets from E's and D's replicas reach only K, with all three on 0.4. S then gets just what it gets from the liar.
Today it serves the links: `links_are_served_on_an_honest_cores_word_while_their_ends_reach_nobody_else`, which the first rule fails. So while 0.4 is served, closing KN-13 stops payments to honest members in that state.

**What the lie gains.** If the offered path crosses K, nothing: K could drop its packets with every link up, and no lookup excludes that. If it avoids K, by a shortcut or a peering link, the record travels between neighbours, at 25 s a hop.
Either way a sender with a spare leaves the path within a second, and no outcome is false. In none of those three topologies does one core stand between a member and all other cores.

**Decision.** An outage for honest members, and that load on every server, are worse than the lie. Signed reports are the fix to build once no core runs 0.4.

## A second reading: one half stands

A model that had written none of this tried to refute both halves, by argument only.

**A liar's own link: it stands.** No packet tells the two runs apart. To refuse in both is safe, but a member whose replicas are down would then lose its saved segments, against promise 2.
The assumption is a little wider than the proof: where E has another parent, its routers could be asked by that way, though stock ones could not. The manual of 0.4 has the same limit, so nothing that works is lost.

**"Every such rule takes away something that works" is refuted.** The rules above apply to all links at once, and the two alike runs have both ends on 0.4. Let a rule apply only where an end asks for it:

1. An upgraded member marks its own entries in segments. The liar can neither remove that mark, nor serve the link without the entry.
2. A server wants recent word only for a link with a marked end. Links between members on 0.4 are served as today.
3. That word travels in signed link states, which a core on 0.4 relays. A server puts a token into its own, and the end's next one echoes it. That gives the offset of their monotonic clocks, so no wall clock dates it.

A liar that poses as 0.4 then gains nothing against an upgraded end, and an honest core on 0.4 stops no payment. Only links between two members on 0.4 are beyond repair, until one upgrades.
What speaks against it is load: every marked member signs a link state each second, which goes to every disk and host while 0.4 relays it. It was neither built nor measured, and the case stays a known issue.
