# The independent audit

The lab's checker was written beside the product, so the two could share a misunderstanding.
[`audit/`](../audit/README.md) was written from the design, the manual and SCION's formats, without
reading either. It makes its own topology, runs real clients against overlapping random faults, and
verifies signatures and hop authenticators itself.

## Result

No run broke a safety rule. The limit of 1 s does not always hold: in the four runs of 30 minutes on
de53dc7 and 55c0282, 6 of 862,282 judged messages were late, by up to 0.95 s, and three of the four runs
exit with 1. All 6 fell where faults overlapped. On 0b789ee, two shorter runs had 13 and 23, each
in one episode of three failures at once. Memory is not quite flat.

The faults now include up to three links or routers at once, restarts of all replicas, drains and
grace periods, and half of the members use host keys. Each seed is a new topology of 25 to 30
members. The machines are virtual, with 6 or 8 cores, shared by up to four runs. "Late" counts
messages over 1 s, those that never arrived included.

| Commit | Seed | Kind | Minutes | Faults | Messages | Late | Longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| affa503 | 2001 | One machine | 20 | 337 | 172,736 | 3 | 2.10 s |
| affa503 | 2002 | One machine, the earlier faults | 60 | 933 | 504,354 | 4 | 1.64 s |
| 86fe348 | 2005 | Three machines | 2.5 | 34 | 18,013 | 0 | |
| de53dc7 | 3001 | One machine | 30 | 500 | 261,576 | 3 | 1.95 s |
| de53dc7 | 3002 | One machine | 30 | 498 | 259,494 | 1 | 1.49 s |
| de53dc7 | 3003 | Three machines | 3 | 42 | 21,382 | 0 | |
| 55c0282 | 4001 | One machine | 30 | 486 | 258,019 | 2 | 1.44 s |
| 55c0282 | 4002 | One machine | 30 | 511 | 256,381 | 0 | |
| 55c0282 | 4003 | Three machines | 3 | 44 | 21,625 | 0 | |
| 0b789ee | 5001 | One machine | 16 | 264 | 139,549 | 13 | 3.12 s |
| 0b789ee | 5003 | Three machines | 3 | 43 | 21,509 | 23 | 4.14 s |

0b789ee differs from 55c0282 in the batching wait alone, and had no run of 30 minutes. Its seeds
were not run on 55c0282, so its worse figures may come from the draw or from the change.

Three runs with `--surge 1000`, pinned to 3 cores, offered 120,000 messages/s for 4 s (affa503,
55c0282, 0b789ee). Of about 496,000 messages each, 148,100, 87,170 and 92,426 were "not sent". None was
lost or doubled, and every limit on time held again 5 s later. In the first, a refusal took 1.7 s at most.

## What it found

Runs of 5.5 minutes have a rollover every 60 to 90 s, and found most. Late messages, by commit:

| Seed | affa503 | 7d98d0a | 86fe348 | 46ac973 | ced86bc |
| --- | --- | --- | --- | --- | --- |
| 2006 | 13 | | 6 | 3 | |
| 2007 | 3 | | 4 | | 0 |
| 2010 | | 12 | 12 | | 0 |
| 2011 | | 19 | | | 10 |
| 2012 | | 24 | 27 | | 6 |
| 2016 | | | | 4 | |
| Clean seeds | 2004, 2008, 2009 | 2013 | | 2014, 2015 | 2017 |

| Finding | What became of it |
| --- | --- |
| After one router died, 11 copies of a message all crossed its link, although half of the listed paths avoided it: 1.06 s (seed 2001) | Fixed in ea63824; gone when the seed was repeated. Seed 2002's four late messages, on the same commit, look alike, and it was not repeated |
| For at least 28 s after a change of keys, senders had a handful of paths and no spare. A failure then cost 1 to 3.5 s, and some messages ended as unknown | ba4a195 keeps old paths as spares and refills sooner. Still open: a cut 5 s after the change, while a core's replicas were all dead (seed 2011) |
| Two or three links or routers at once take 1.0 to 4.1 s (seeds 2001, 2012, 3001, 3002, 4001, 5001, 5003) | Open. 86fe348 took one case from 2.10 to 1.51 s. For most of the late messages with a listing, some listed paths were whole (such as 8 of 50). The audit cannot see a host's cache, so it cannot say that promise 4 was out of play |
| Three paused routers parted a domain's cores, and a flow had no path for all 12 s, although its segments could have been combined into one (seed 2006, 86fe348) | Open. It took 2.9 s and 4.0 s on the other commits |
| A flow's only permitted link came back just as all of its sender's replicas died. The host could not learn of it, and sent nothing until they were back, 12 s later (seed 3001) | Open, and by design: a signed "down" does not time out |
| A flood from a member whose replicas were dead made `lab run` end without a report | Fixed in 73df3b2 |
| `lab run` reports a broken promise for a `lie` that `lab fault` started beside it | Open. The audit does not read that verdict |

## Memory

Mean private MiB, without the pages of files, of the processes that lived through the run. Resident
memory is 16 to 30 MiB more.

| Process | Seed 2002, minute 9 | 19 | 29 | 39 | 49 | 59 | Seed 4001, minutes 10-15 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 3.2 | 3.5 | 3.9 | 4.2 | 4.3 | 4.6 | 3.8 | 4.5 |
| Router | 3.3 | 3.8 | 4.0 | 4.1 | 4.3 | 4.4 | 3.8 | 5.0 |
| Host | 4.2 | 4.4 | 5.0 | 5.5 | 5.6 | 5.6 | 4.2 | 4.8 |
| Tunnel | 2.0 | 2.4 | 2.5 | 2.5 | 2.8 | 3.0 | 2.4 | 3.2 |
| `lab run` (not judged) | 12.6 | 31.8 | 43.3 | 49.5 | 60.8 | 66.5 | 14.3 | 26.1 |

Hosts level off after 35 minutes. Routers and replicas slow down, but still gain 0.4 and 0.8 MiB in the
second half hour, so a slow leak is not ruled out. `lab run` does not level off: it gains about
0.8 MiB a minute. The rule, 15% of resident memory over the second half, held with 2 to 7%. On private
memory, which grew by 10 to 33% in those four runs, the same limit would not hold.

## Rules that were replaced

- **No trusted path.** When new keys end a host's paths and its own servers are gone, promise 3
  forbids it to send. This explains 11 of seed 2006's 13. Such a message must now arrive within 6 s of
  the servers' return, or be "not sent". 18 messages of seeds 3001 and 4001 fell under this, and kept it.
- **A member with only a peering link left** has no segment that a lookup may return. A new sender
  there may say "not sent" (seed 2012), and "no path" is true for it.
- **A core with both routers paused** counted as connected to itself, so its "busy" was flagged
  (seeds 3001 and 4001, three lookups). The manual demands that answer. It must still reply in 2 s.
- The new rule on "no path" at first took "no path is known yet" for a final answer.

## The first runs

Each seed is a new topology of 26 to 28 members in three domains. "Shared" is a 32-core machine on
which full-size labs and builds ran at the same time (load up to 830). "Quiet" is a 3-core virtual
machine. Messages include those that were refused because the policy forbids every path.

| Commit | Seed | Where | Minutes | Faults | Messages | Safety breaks | Timing breaks: outside / in a stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 836e823 | 2 | Shared | 30 | 432 | 243,110 | 0 | 34 / 5,900 |
| 43f8f04 | 12 | Three machines | 2.5 | 30 | 17,777 | 0 | 0 / not measured |
| 43f8f04 | 114 | Quiet | 7 | 96 | 58,696 | 0 | 0 / 0 |
| 43f8f04 | 115 | Quiet | 7 | 103 | 59,654 | 0 | 0 / 0 |
| 43f8f04 | 116 | Quiet | 7 | 108 | 57,833 | 0 | 0 / 0 |
| 5d27d3c | 1436 | Shared, at top priority | 30 | 454 | 248,492 | 0 | 1 / 165 |
| 8bd48fe | 1458 | Shared, at top priority | 5 | 75 | 42,026 | 0 | 0 / 0 |

Seeds 2 and 114 are as judged again after the corrections below. Three runs of 1 to 4 minutes, and
a rehearsal of the plan, served to debug the audit. The run on three machines tests only the rules
that the lab's history can feed: headers, majorities, segments in use, delivery, policy, failover.

Seed 1436 is the repeat of the whole check, and it exits with 1 for the one late message below. Its
165 breaks in stalls all fall in the first minute, when nodes waited up to 3.9 s for a core. It
checked 281,895 distinct headers, 627,031 served or used segments and 108,112 listed paths. Mean
resident MiB, of the processes that lived through it, in each five minutes:

| Process | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica | 16.8 | 17.3 | 17.5 | 17.6 | 17.7 | 17.9 |
| Router | 12.5 | 13.1 | 13.4 | 13.5 | 13.6 | 13.7 |
| Host | 14.6 | 15.0 | 15.2 | 15.3 | 15.5 | 15.6 |
| Tunnel | 12.5 | 12.7 | 12.8 | 12.9 | 13.0 | 13.0 |
| `lab run` itself (not judged) | 37.1 | 41.3 | 45.2 | 57.9 | 65.2 | 76.8 |

The product grows by 2 to 3% over the second half. That is nearly flat, but 30 minutes cannot rule
out a slow leak.

### What they found

| Finding | What became of it |
| --- | --- |
| On a starved machine (836e823), a restarted host went 33 s without paths to three peers, although its replicas answered others in 0.1 s after 8 s. A new `tessa send` likewise failed for 15 to 20 s. This accounts for 7 of seed 2's 34 breaks | cf941d2 has a host rest only after a full round of lookups. The starvation was not reproduced on purpose afterwards |
| One message (seed 1436) waited 1.15 s. It was due 9.3 s after its receiver's domain had changed keys, while two of its sender's three replicas were paused, and it left as they resumed | A host asked for its own up segments again with every replacement, and those need a majority at home. Since c5660d0 it asks only for the sets that changed, and a simulator test covers it. A sender in the domain that changes its keys still needs its majority |
| The manual put a history at 350 bytes a message. It was 1,070 at 5,000 messages/s, and about 20,000 at 120/s, where every crossing is written | The manual now adds the sampled packets |
| Starved, a change of keys took up to 26 s to replace its segments, and meanwhile cores answered "no segment" without the partial mark | Such answers are now partial; see [no-path.md](no-path.md) |

Seed 2's other 27 breaks are late messages in the first minutes, among hundreds during recorded
stalls, while the audit still had only its first canary. They are probably starvation, but that is
not proven.

The commands of `joining.md`, of `lab.md` and its scenario, the tunnel, `doctor` and `lab check` ran
as shown. The built-in `lab run`, started at low priority on the starved machine, missed its time
limits, with messages up to 27 s late. The systemd commands and the changes under load were not tried.

### Where the audit was wrong

- **A sleeping canary hardly sees starvation.** It reported 0.4 s at most, and nothing for seconds on
  end, while lookups timed out all over the network. Each node's own time in the run queue, from
  `/proc`, showed waits of up to 7 s. On the quiet machines it excused nothing.
- **A change of keys revokes for good.** The rule excused missing segments for 10 s after a
  rollover, and so reported 144 (seed 3) and 7 (seed 2) that only the old keys had signed. It now
  forgets those, and still demands every segment saved since.
- **A quiet flow learns of a restart late.** One message (seed 114), the first since its receiver had
  restarted 6.2 s before, ended as unknown. The manual says that it will. The rule now excuses just
  that: unknown, and the receiver killed since the flow's last acknowledged message.

## Can it fail?

Unit tests feed each rule a record that breaks it. On a live network it happened by accident: a
record judged while a `lie` was still under way, and so not yet listed, was refused for its forged
signatures. It has not been run against a product broken on purpose.
