# A checker that can fail

## The problem

A run's verdict is worth only as much as the checker's power to say no. Two things can take that
away: sharing code with the product, so that one mistake is made twice, and counting checks that
could never have failed.

## What it shares

`tessa-check` depends on no other Tessa crate. It has its own path search (over the graph, with no
segments), policy matcher, SCION header reader, protobuf and DER readers, and chain verification.
Only the ECDSA library is common. The lab's probers do use the product's framing to reach a replica,
but hand the segments to the checker as bytes.

One `Judge` reads the history line by line. The running lab feeds it directly and `tessa lab check`
feeds it from a file, so the file cannot be judged more kindly than the run.

It takes two things on trust from the product: which TRCs exist, and the list of replicas that
acknowledged a segment. The second is covered from the other side, by asking each replica.

## Breaking the product on purpose

Each break was switched on by an environment variable in a build that was never committed, and run
on the built-in topology (21 networks) at 1,000 messages/s. The same scenario on the same build
without the variable held every promise.

| Break | Scenario | Caught as | Broken / checked |
| --- | --- | --- | --- |
| Routers skip the MAC check | `bad_hop: 0.5` on the busiest core link | `listed_networks_only` | 232 / 71,552 |
| Saved after one acknowledgement | none needed | `saved_segments_stay` | 198 / 310 |
| Answer before catching up | every `control-1` killed, back with an empty disk | `saved_segments_stay` | 24 / 2,245 |
| No freshness rule | one replica a network, all isolated, then a cut | `revoked_excluded_5s` | 318 / 363 |
| Policy ignored once a host has had to resend | domain 1 forbids domain 3; core links cut | `policy_respected` | 5,014 / 62,854 |
| No `fsync` | | The lab cannot cut power; see [the simulator](simulator.md) | |

**A wrong guess.** The first scenario for the freshness rule isolated one replica of three, and the
broken build passed it. That is right: a replica that cannot reach its siblings fails the majority
round first, and answers busy. The rule matters only when a whole member is out of touch, which the
scenario with one replica a network brings about.

**Catch-up lasts milliseconds,** and a spot check of a random replica every 50 ms would seldom meet
it. So the probers watch up to eight of the replicas that an event has just given back, every 100 ms
from the moment of the restart.

## What counts as a check

- `revoked_excluded_5s` counts only answers to lookups that began more than 5 s after a cut. A run
  whose cuts are shorter prints "untested", not "held".
- A `bad_hop` in the last network is not counted, since no later link could show the packet.
- An answer marked partial proves nothing about saved segments, and is not counted.

## Saved segments that seemed lost

Overloaded runs on many machines broke `saved_segments_stay` 2 to 3,292 times. Their histories were
not kept. We guessed at link states that lasted under a second, and 5783546 had each probe subscribe
to the replica that it asks. To prove it, we ran seven fully meshed cores and four members as three
"machines" on loopback, for 32 s, on a starved host, and judged each history in three ways.

| Fault, on 07ee752 | Runs | Breaks before 5783546 | After it | Given all machines' withdrawals |
| --- | --- | --- | --- | --- |
| Core links drained for 20 to 150 ms, replicas stopped for a moment | 4 | 28, 12, 0, 85 | 0, 0, 0, 0 | 0, 0, 0, 0 |
| A core link cut for 8 s; every core's speaker paused across its return | 4 | 9, 0, 43, 0 | 9, 0, 43, 0 | 0, 0, 0, 0 |
| The same, as one machine | 1 | 0 | 0 | |

**The guess was half right.** The second gap needs several machines. A withdrawal was reported by the
replica that signed it, to the checker on its own machine. When a sibling had taken over, the
checker that had seen the segment saved never heard of it, and flagged it at every later probe.
Overload changes speakers, so this fits counts in the thousands better than short link states do.

Since 66bdde7 every replica reports each withdrawal and link state that it stores. That closes a
third gap too, which we only read in the code: a link state can be replaced before the flood sends
it to a subscriber. A withdrawal now names versions, so it excuses no later one, and a missing
segment waits 30 s for lines that a starved collector reads late. Three runs of each fault on that
code had no break in 482,000 checks. The first runs cannot be judged again; no run since has shown a
loss that a signed revocation did not explain.

We also read the lookup path for ways in which a complete answer could omit a saved segment:

| Suspect | Why it does not |
| --- | --- |
| Freshness | A link with no fresh report makes the answer partial |
| Caches | A local set is read from the shelf after a round with a majority that began after the question. Its view is made again at every change of a shelf |
| Damping | It only delays the owner's signed "up"; until then the segment is revoked |
| Bounded sets | An answer that was cut down is marked truncated. A displaced segment is withdrawn, with a signature |
| Clocks | Saving and asking are timed on one machine. A replica that is over 2 s off answers busy |
| Lost trust | It is a revocation; but it did make "no path" look final, see [no-path.md](no-path.md) |

## An expired segment that was not

In a test on a starved machine, with 15 s segments and stalls of several seconds, `only_valid_segments`
broke twice: a host had sent on an expired segment. The endpoint holds each path against the clock
as it chooses it, but the lab dated that use when it next took the endpoint's events. If the expiry
lies between two such moments, the use is now dated at the first. This cause is read from the code;
the run's history was not kept.

## What is excused, and why

Each excuse is a place where a fault could hide, so there are few.

| Excuse | Why |
| --- | --- |
| A flow with no permitted path, or a stopped end, from 6 s before an event to 6 s after | A link that has just come back needs its keepalives and its link state before it carries anything |
| A saved segment over a link that was faulted or declared down in the last 10 s | It is revoked, and damping may hold it back |
| A replica in the first 2 s after its restart | A thousand processes do not start at once |
| A lookup from a network whose host was paused | The reply may have come in time and been read late |

## Two false alarms beside the audit

The lab reported 14 breaks of `policy_respected`, and we blamed the audit's own clients. Wrong: 18 members with nine
corrupting links and no other client gave 14 in 99,601 checks. A flipped bit in a receipt's first byte made later links take it
for a message, under the other end's policy. Marking damaged packets would not do, since a host answers such a "message"
with a refusal that is misread in turn. So a link now draws another bit if the direction would change: 0 in 99,616, with
the checker as it was.

It also took a banned member's segments for lost. Bans are now in the history, and excuse what was saved before their lifting.

## Control traffic without its class

Three overloaded runs on many machines broke `policy_respected` 53, 3 and 9 times, always between two cores. We inferred that
these were replicas' packets, which no endpoint's policy binds, and had the collector skip packets from replicas' addresses.

We then captured what it skips, in four runs at full size, and had routers log each packet that they stripped of its class.

| Question | Found |
| --- | --- |
| Do replicas' packets reach the checker's sample? | 31,254 did, all with class 0 |
| Who clears the class? | The router at a link's far end, beyond that link's 2 MB a second of control traffic. About 60 routers a run did, some over 16,000 times |
| When? | Not under overload but at every start, when hosts first ask for their paths |
| Do they go where endpoints may not? | 236 were seen leaving domain 3 on their way to domain 5, whose endpoints must avoid it |
| Is any endpoint's packet flagged? | None, although two of the runs collapsed with six million timeouts each |

So the cause is as inferred. The flag itself did not recur: it needs a packet *from* domain 4 or 5 on such a way,
and those links stayed within their share. Stripped packets are still forwarded, behind the others.
