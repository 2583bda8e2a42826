# What link states and freshness cost, and how it fell

## The problem

At 400,000 messages a second and more, the slowest messages were not those at the cut but those 1.4 s
later, when the signed link states spread. And the full-size lab took 5.9 cores with no traffic at all.

We read every process's CPU time and wake-ups from `schedstat` about twice a second, by role, in the
420-member lab with 200 lookups a second and almost no messages, and cut six core links (12 records).
Each column is one run, on a machine that compilers shared.

| Cores | Flood, and all ask all (`07ee752`) | This design (`c19b6f0`, less the next column's change) | Plus one round for all digests (`cf552bf`) |
| --- | --- | --- | --- |
| `idle_cores` | 5.9 | 3.1 | 2.1 |
| The 96 core replicas, calm | 1.5 | 0.7 | 0.55 |
| The other 1,164, calm | 1.2 | 1.2 | 0.7 |
| Routers, calm | 2.4 | 1.6 | 1.4 |
| All replicas: just before the wave, and its peak | 4.3, 9.4 | 3.0, 5.2 | 2.4, 3.6 |
| The non-core replicas alone | 1.9, 6.3 | 1.4, 2.4 | 0.8, 2.0 |
| Their wake-ups a second | 19,000, 47,000 | 16,000, 21,000 | 7,800, 8,900 |
| Lookups excluded the links after | 1.5 s | 1.8 s | 1.8 s |

The last column's samples are 0.86 s long and the others' 0.5 s, which flatters its peak a little. Once
cached sets are 30 s old and get compared with their sources, replicas take 1.7 cores, where they took 3.5.

## The wave

A member has five parents on average. Each sent it every record, in two or three batches, since the
ends of a cut link sign at different moments. Each batch went on to two siblings and the hosts. All of
that happened in the same second everywhere, to tell hosts of a link that they had left a second earlier.

| Option | Verdict |
| --- | --- |
| Flood over every parent link | The loser, up to `c19b6f0` |
| Answer each report with the missing records | Not built. No extra message, but reports leave on a common tick, so all 1,772 processes would verify within 100 ms |
| Let siblings trust the speaker's verification | Not built. It saves under half of the checks, and lets one replica forge for the other two |
| Hosts verify only records about their own paths | Not built. Their paths cross nearly every core link, and a record cannot be judged unread |
| One core sends each member the whole incident, at a random time; a second only if needed | Chosen |

The spread is 5 ms for each member of the network, so a small one stays quick. A server with lookups does
not wait for its turn: a report names the record that it lacks. It used to wait 250 ms for its next
question after that, which was rare before and would now be usual, so it asks again at once.

What is left is one signature check for each record and process, spread over 2 s. At 400,000 messages a
second, a cut of two links took the replicas from 1.3 to 2.1 cores, and was not to be seen in routers or hosts.

## Storms

A core's router with 15 links dies: replicas go from 1.8 to 3.9 cores, and are back under 3 a second later.

Killing one router in each of 28 members, as a dead machine would, signs over 200 records, and each
process must check them all: about 330,000 checks in the replicas. The limit of 24 records a turn helps less
than we expected, since every lookup fetches all that its server lacks. At first that server also passed them
to its siblings. It now keeps them, and the others get them in their turns. One run each:

| | Passed on (`cd7a52c`) | Kept |
| --- | --- | --- |
| Records | 230 | 211 |
| Peak of the non-core replicas (calm: 0.7 cores) | 7.4 | 5.4 |
| Peak of the whole lab (calm: 3.3) | 21.3 | 17.0 |

That is flatter, not cheap: about 45 core-seconds over 5 s, or 25 ms for each replica and host. A server could fetch only the
records of members on the segments that it serves, which covers dead peering links too. We did not build that.

Killing one router in each of the 110 members of a domain fills the machine for 8 to 10 s, and `failover_1s` broke
in 4 of 123 checks, and 8 of 234 in a second run, with messages of up to 2.9 s. We blamed link states, but that
run signed only 130, which explains an eighth of its 1.4 million signature checks. The rest comes with 12,000 lookups, by
hosts left with few paths or none, and 6,500 new beacons. We did not run either storm on the old design.

## The steady cost

The cores' exchange was the largest part: 992 pairs, every 0.6 s, each answer decoded into a tree.

| Option | Verdict |
| --- | --- |
| No reports while nobody looks anything up | Not built. It helps only an idle lab; a real network always has lookups |
| Members without children stay silent until a parent does | Not built. By our count it saves 0.3 cores more, but a frozen parent would make answers partial for a second |
| A leader in each domain | Not built. Two more levels of age, and a failover at each |
| Own domain on one tick, one core of each other domain on the next | Chosen: 10 cores in place of 31 |

We had rejected a level between domains before, since its ages add up to nearly the whole 3.3 s. That
holds only for timers that run free. On a common tick each step follows the last, and a report is 1.5 s
old at most when its successor reaches a far core. Where clocks disagree or a core is silent, reports grow
older, and the core then asks that domain's cores directly, as before. The same rule covers a quiet domain,
whose cores gather nothing, so no message had to change.

At 400,000 messages a second, routers' batching makes some reports miss their step, and a core asked 17
others a round. No link went without a fresh report.

`replica_faults` (see [link-states.md](link-states.md)) now counts 1,400 to 1,900 messages a second when
calm, where it counted 3,900 to 5,100. Its faults made 6 answers partial, as before.

## Wrong guesses

- **"Four cores for 200 lookups a second must be signature checks."** P-256 was not among the first thirty
  symbols. It was 20,000 wake-ups a second at 100 to 180 µs each, of which lookups caused few.
- **"The last 2 s before time 0 are idle."** They held the cores' exchange, which lingered for 3 s after the
  last lookup; the 8 s and 30 s timers of all replicas, in step since the start; and the lab's own hosts,
  which looked for time 0 ten times a second (0.33 cores). When the start got
  quicker, the stores' first comparison, 30 s after it, moved into the window (2.7 cores). Each replica now has its own gap, and
  the next run idled at 1.9 (`2dafed1`).
