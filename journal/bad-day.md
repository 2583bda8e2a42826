# The bad day: what broke at full size

The scenario: 420 members, 100,000 messages/s and 200 lookups/s for 60 s, with eleven faults. It ends
by killing all 1,260 replicas for 5 s and, meanwhile, the busiest router. Everything ran on one
32-core machine, which other work shared in the runs below. A row is one run on seed 1 unless it says otherwise.

| Commit | Rate | Delivered | Longest delay | What happened |
| --- | --- | --- | --- | --- |
| `7597045` | 100,000 | 15% | 96 s | Saturated from time 0; replicas used 10 cores, and 8.8 cores were busy before any message |
| `515e02a` | 100,000 | 83% | 17 s | Six faults passed (436 ms at worst). 1.5 s after the router's pause, the signed link states tipped the machine over, and it never recovered: 7.5 million timeouts |
| `ee1c495` | 40,000 | 99.95% | 3.4 s | Nine faults passed. Restarting the replicas stalled one host, which refused 1,317 messages |
| `032cb28` | 100,000 | all | 757 ms | Only `busy_when_overloaded` broke, 1,871 times, after the restart of all replicas |
| `86d61dc`, three seeds | 100,000 | all | 465, 680 and 1,248 ms | `busy_when_overloaded` broke 2,117 to 2,927 times. On seed 3 one flow also broke `failover_1s`, during the restart |
| `29734f3`, three seeds | 100,000 | all | 620, 1,161 and 606 ms | The restart passed on all three. Seed 2 broke `failover_1s` 9 times on the link that spoils half its packets: a message was resent on the same path |
| `2dca61e`, seed 2 | 100,000 | all | 767 ms | That was cured, but 7 flows still used that link for over 1 s after their first loss. Compilers had stretched the batching wait, in this run and the three before |
| `0b789ee`, three seeds | 100,000 | all | 503, 640 and 555 ms | One flow used that link for 1,024 ms, which led to the [new blame](blame.md) |
| `08757eb`, three seeds | 100,000 | all | 610, 592 and 552 ms | Every promise held, as on three seeds of `022150e` |
| `914a434`, seed 4 | 100,000 | all | 1,244 ms | On a slowed machine, one flow broke `failover_1s` while the busiest router was paused. Not traced |

In no run was a message lost, duplicated or corrupted, a policy broken or a bad segment passed on. What
failed was always time, for want of CPU; see [overload](overload.md) for the cures. The faults that I
had expected to be hard (empty and old disks, liars, the one-way cut) passed as soon as the machine
kept up.

## The restart of everything

At first a restarted replica verified its whole log again, and P-256 was over a third of the machine.
The store now seals its log, which took the run's signature checks from 5.8 to 4.4 million.

That is not enough. The processes are up 2 to 3.5 s after the restart, and then use about 18 cores,
which is all that the traffic leaves. A profile of the first 7 s has no single culprit:

| Share of the replicas' time | What |
| --- | --- |
| 22% | P-256: handshakes, and refilling the lookup caches, which are not on disk |
| 13% | The rest of QUIC and TLS |
| 8% | The allocator |
| 3% | Rebuilding the beacon pools |

The slowest 1% of lookups waited over 15 s in all, where the promise allows them 13 at most, and
starved replicas took over 2 s to say "busy". Messages did not notice, since they need no
server.

I guessed that it would pass with the traffic out of the way. It does not: with only these two
faults, it broke at 2,000 messages/s (2,244 times, while builds shared the machine) and at 500. In the
second run the backlog was answered 7 s after the restart, in time for all but 6 lookups, but some
replies still took over 2 s. The core replicas are the critical path. Each takes nearly 400
connections, and was runnable all the time but got a quarter of a core. Some `control-2` also take over as speaker for two
seconds, and so dial everybody in vain.

Two ways out were rejected. Counting a replica as running only once it is calm would have passed the
test by changing it. Giving restarted replicas a higher priority in the lab would have hidden the cost
and not removed it. Counting the work by its causes led to the cure; see
[restarting every replica](restart.md).

## A false alarm of the checker

In an overloaded run on many machines, `saved_segments_stay` broke 3,292 times. That run signed 131
link states, some of them undone within a second, and the checker heard link states only from five
random replicas, which pass on just the newest. So it probably took rightly withheld segments for
lost. Each probe now subscribes to the link states of the very replica that it asks. That was one
of two gaps; [checker.md](checker.md#saved-segments-that-seemed-lost) has the proof of both.
