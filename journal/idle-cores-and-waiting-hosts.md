# Idle cores beside waiting hosts

**Problem.** In a full-size lab, hosts wait for a core although some cores are idle. Their acks then come late, and those false timeouts cost more work than anything else that trouble adds.

**How I knew.** `perf` on all 32 cores, during `peak-cut` on 8829f26e at 1,400,000 a second, built with frame pointers and no profile. The machine has AVX-512, but was slow that day: a cache miss took 180 to 200 ns. It delivered 1,197,000 a second.

| | |
| --- | --- |
| Processes that were waiting for a core, on average | 353, of them 237 hosts |
| Cores idle meanwhile | 2.1. None was idle in only 14% of the moments, and each core had its turn |
| Timeouts; of them false | 754,000; 692,000 |
| Comparing paths, mostly after those | 1.2 to 3.0 cores in each second |
| The same run at 2,000,000: page faults in seconds 1 to 4 | 3 to 4 cores, mostly clearing hosts' new huge pages |

Linux keeps a queue for each core, and balances them by weight, so the light hosts pile up. Its real-time class leaves no core idle while anything waits.
[Earlier trials](peak-ceiling.md) had only what an ordinary user may set.

## The trial

One run at 1,000,000 a second. A script changed every node's class each 9 s, and each phase had a cut. The figures are of the 3 s before that cut.

| Phase | Cores: routers; hosts; replicas | Hosts waiting | Idle cores | Delivered a second | Mean delay, ms |
| --- | --- | --- | --- | --- | --- |
| As it is | 14.1; 10.6; 4.0 | 102 | 4.0 | 1,009,000 | 93 |
| Real time: routers, then hosts; replicas as they are | 16.9; 12.4; 1.8 | 143 | 0.1 | 929,000 | 153 |
| The same, with replicas beside hosts | 19.2; 6.9; 5.1 | 386 | 0 | 286,000 | 241 |
| As it is | 11.7; 11.3; 5.4 | 87 | 4.5 | 1,015,000 | 118 |
| One real-time rank for all but replicas' workers | 11.5; 16.6; 3.0 | 494 | 0 | 319,000 | 1,488 |
| Hosts and replicas' workers in the idle class | 6.5; 13.9; 10.5 | 459 | 0.1 | 106,000 | 2,155 |
| One real-time rank for all | 7.9; 17.8; 5.3 | 417 | 0 | 283,000 | 722 |

**Every variant used the idle cores, and every one was worse.** The trial is weak: it is one run, each phase inherited the last one's backlog, and the first cut had already tipped the lab.
But the usual scheduling recovered from a collapse within 3 s, and no other did. Nothing was kept.

**Wrong guess:** that the idle cores were there for the taking. My reading is that routers take them. One that always gets its core in time [sees no reason to wait longer](batching.md), so it wakes more often.

## What the runs showed besides

In each of the three runs, one of the slowest messages waited 2.4 to 3.4 s between two tries. By the code, that is its timeout and the 2 s that a lagging host may add to it.
