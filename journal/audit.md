# The independent audit

The lab's checker was written beside the product, so the two could share a misunderstanding.
[`audit/`](../audit/README.md) was written from the design, the manual and SCION's formats, without
reading either. It makes its own topology, runs real clients against overlapping random faults, and
verifies signatures and hop authenticators itself.

## Runs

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

## What it found in the product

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

## Where the audit was wrong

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
