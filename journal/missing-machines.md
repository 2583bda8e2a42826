# A report without one machine

The question "does the peak hold when a whole machine is lost?" could not be asked: a lost machine
writes no part, and `tessa lab report` refused to go on without it.

Dropping that refusal gives wrong answers. The sketches cancel only in the sum over all machines.
Without one, every message that it had acknowledged looks lost, and every message that it had sent
makes up for a real loss among the others.

## Options

Only the last was built. The others' figures are arithmetic.

| | Size | What it costs |
| --- | --- | --- |
| Counts for each peer, no sketch | 40 bytes a peer | An unacknowledged arrival hides a loss, and a failing machine makes such arrivals |
| The one sketch, split among the peers | The same | Every whole run: on 32 machines a pair could name about 14 differing runs, not 450 |
| A whole sketch for each peer | 21 KB a peer | Fits no part |
| **The large sketch, and 5 KB more split among the peers** | 5 KB, and 13 on 128 machines | Room for stories |

A whole run is judged as before. Without a machine, each two of the rest are compared. The narrowest
sketch, of three cells, still shows whether the two sides agree in every message. A pair that differs
in more than its sketch can name is compared by count, each way by itself, and is `unreconciled`.

On six machines the accounts took 3.2 KB of one part, which kept 18.7 KB of stories. On two they
pushed the slowest message's story out of the largest part that the tests make. Two machines need no
such sketch, so that is mended, but on more a part that is full loses its stories 5 KB sooner.

## Promises

No judge is told that the machine failed, so none makes allowance for it.

- Five promises must hold whatever fails. A break of one stays a break.
- Four depend on which faults there were: `failover_1s`, `revoked_excluded_5s`,
  `busy_when_overloaded` and `enough_paths`. What failed on flows to or from the missing machine is
  left out. What failed among the others is `undecided`: its routers may have been their only way.
- None is said to have held.

My first version called every failure of those four undecided. In both rehearsals on three machines,
all 11 failures of `failover_1s` were the missing machine's own flows, and they took every example.
It also never looked up the messages in doubt between two machines that did report.

Six loopback machines at 5,000 messages/s, one with no host killed at the moment of a cut: 50,250
messages compared one by one, none lost, 3,726 refused and 1,819 unknown; 34 of 237 checks of failover
undecided.

## What is left

- The loss is no event, so no window measures the delays around it; only the timeline shows them. If
  machines watched each other and wrote a silent one into the history as a fault from outside, the
  judge could decide those four promises. The danger is that a slow machine would excuse real breaks.
- Without the first machine, clocks are not compared, events take the plan's links, and the page has
  no map. The report says the first two.
