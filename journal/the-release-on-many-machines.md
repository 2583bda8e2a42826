# Release 0.5 on many machines

**The questions.** Does the release's profile-guided build hold `peak-cut` at 2,000,000 messages a second on at most 256 cores? And does a lost machine delay other flows by over 1 s?
One machine cannot say: its 32 cores are full below that rate, and it has no second machine to lose.

**The machines.** 32 of 8 cores, with an MTU of 9,000. [Earlier runs](routers-under-delay.md) had no profile, and their 51 machines of 5 cores lost up to 4 cores each to other tenants.
The peak took [about 130 cores with its tunnels](the-peak-with-witnesses.md), and a miss on fewer than the 256 that the target allows would not answer the question. The guess is that a larger machine has more left after such a loss.

**The peak does not hold: it collapsed in four runs of four, and other tenants are not the cause.** After a machine's loss at half the rate, other flows took up to 2.2 s. The two storms held every promise.

## Every run, in order

The build is 533bea80. The machines are virtual, with AVX-512, and their lines are tunnels on their own cores. Such machines' speeds can differ twofold, and were not measured.

```sh
tessa lab plan peak-cut --machines … --cores 8 --underlay-mtu 9000 --batch-wait-ms 8 --dir plan
```

| Run | Offered a second | Refused; unknown | Median; 99%; longest, ms | Cores: ours; stolen; idle | Promises broken |
| --- | --- | --- | --- | --- | --- |
| 1. `peak-cut`, machines just started | 2,000,000 | **22.5 million;** 678,743 | 287; 3,605; 5,513 | 156; 11; 43 | `failover_1s`, `busy_when_overloaded` |
| 2. `peak-cut` | 2,000,000 | **19.4 million;** 423,812 | 236; 3,113; 5,490 | 150; 7; 51 | The same |
| 3. `peak-cut` | 2,000,000 | **21.9 million;** 721,830 | 291; 3,670; 5,549 | 156; 13; 40 | The same |
| 4. `peak-cut`, the busiest machine cut off | 1,000,000 | 252,075; 48,242 | 56; 246; 2,229 | 78; 10; 138 | The same |
| 5. `trunk-stampede` | 60,000 | 0; 0 | 94; 275; 864 | 46; 14; 171 | **None** |
| 6. `rollover` | 100,000 | 0; 0 | 46; 209; 844 | 44; 16; 173 | **None** |
| 7. `peak-cut`, sampled by `top` and `perf` | 2,000,000 | **23.5 million;** 860,993 | 320; 3,899; 5,526 | 157; 13; 37 | As run 1, and `revoked_excluded_5s` |

Every message was compared, and none was lost, doubled or corrupted. The peak's cut hit 13,280 to 14,017 endpoints, and 1.20 to 1.35 million messages a second arrived.
In those four runs the clocks' correction is right only to 1 s, so their delays are rough. In the others it is right to 12 ms.

## What the witnesses saw

| Run | Harmed machines; most cores stolen from one | With an end on one: share; refused; over 1 s | The others: refused; over 1 s; longest, ms | A bare echo on the median machine, ms |
| --- | --- | --- | --- | --- |
| 1 | 3; 2.6 | 2%; 333,013; 142,318 | 22.2 million; 4.8 million; 5,513 | 63 |
| 2 | **0;** 1.5 | None | 19.4 million; 4.1 million; 5,490 | 50 |
| 3 | 4; 3.9 | 15%; 3.8 million; 1.0 million | 18.1 million; 4.2 million; 5,549 | 54 |
| 4, without the lost machine's part | 6, and the lost one; 2.5 | 16%; 123,445; 100 | 3,095; 1,102; 2,162 | 11 |
| 5 | 6; 4.3 | 21%; 0; 0 | 0; 0; 864 | 3 |
| 6 | 6; 5.4 | 22%; 0; 0 | 0; 0; 776 | 3 |
| 7 | 4; 3.7 | 4%; 1.1 million; 311,473 | 22.4 million; 5.2 million; 5,526 | 64 |

## Where the time goes

| | Run 2, collapsed | Run 4, at half the rate |
| --- | --- | --- |
| Hosts' cores: computing; in the kernel; waiting for one | **81;** 9; 212 | 26; 6; 39 |
| Routers' | 14; 21; 61 | 12; 20; 40 |
| Replicas' | 16; 5; 90 | 7; 2; 13 |
| A typical message, ms: late host + unsent + lost + links + nodes | 256 = 21 + 37 + 4 + 17 + 177 | 56 = 5 + 1 + 0 + 9 + 41 |
| The slowest 1% | 3,754 = 47 + 239 + 3,054 + 33 + 381 | 399 = 7 + 30 + 174 + 32 + 156 |
| Timeouts; resent, millions | 21.0; 8.1 | 1.7; 0.5 |
| Bytes sent for each message delivered | 1,376 | 1,073 |

- **The collapse comes at once, and not from the cut.** The mean delay is about 1 s in the load's second second. It then falls slowly, to 0.3 s at the end.
- **The lines are near their limit.** In 5 s of run 7 the median machine sent 1.8 Gbit/s and the busiest 2.5, where [such lines have carried 1.1 to 1.7](many-machines.md).
  22 machines dropped packets on their way out: the median machine 0.5%, and the worst 18%. The tunnel's thread took 0.62 to 0.92 of a core, and another process of the machine's own 0.37 to 0.90. The median machine was 10% idle.
- **Senders then spend their time on comparing paths.** On each of four machines, `Peer::rate` took 19% of all our processes' time, and `Peer::plan` 4 to 5%. [An earlier build did the like](one-carrier.md).

## A lost machine

The machine with the most traffic lost its line 22.3 s into run 4, after the cut link had come back. Among the other 31, **the slowest message after that took 2,229 ms,** or 2,162 with no end on a harmed machine.
In six of the seven full seconds that followed, some message took over 1 s. The slowest was sent five times, all through the same networks and links; why it did not move was not traced.

That run was not clean before: around the link's cut the longest delay was 1,860 ms, and about 3,600 messages failed. So the loss is not shown to be the only cause.
In the whole run the other machines refused 3,237 messages to each other, and left none unknown.

## What stands in the way

1. **Lines that queue and drop, which no router reports (SM-2).** Senders answer with timeouts, resends and longer paths, which load those lines more. This is an inference: the runs do not show whether lines or processors filled first.
2. **A sender in trouble costs too much.** For a third more messages delivered, hosts computed three times as much as in run 4. Rating paths is the largest part, and the first thing to make cheaper.
3. **A machine's loss still costs other flows over 1 s.**

**Wrong guess:** that fewer, larger machines would do better. They were harmed far less, but 32 lines must carry what 51 did, and the plan had warned that 29 machines might run out of processor time.
The best earlier run on 51 machines refused 28,897. The sets and builds differ and were not run in turn, so **these runs show neither a gain from the profile nor that the release is no worse.**

**Not run:** the release on 51 machines or on one-core ones, a machine's loss at 2,000,000 a second, a loss of power, and 1,000,000 a second without a lost machine.

## Beside 0.4, on 51 machines

Did the release get worse, or do 32 machines have too few lines? Each of those carries 1.6 times what one of 51 does. Only 0.5 and 0.4 in turn can say, on the 51 machines of 5 cores on which 0.4 refused under 1%.

These have AVX-512. The rows are in order, each at 2,000,000 a second, and the first found the machines just started. 0.4 has no profile, and its messages are compared only by count.

| Build | Refused; unknown | Median; 99%, ms | Cores; stolen | Refused with no end on a harmed machine; those messages' share |
| --- | --- | --- | --- | --- |
| 0.5 | 7.0 million; 68,094 | 168; 1,851 | 118; 20 | 4.9 million; 84% |
| 0.4 | 25.8 million; 119,473 | 344; 2,785 | 131 | |
| 0.5 | 2.9 million; 11,164 | 126; 1,442 | 108; 14 | 2.2 million; 85% |
| 0.4 | 18.8 million; 36,204 | 283; 2,196 | 128 | |
| 0.5 | 846,890; 31,287 | 84; 778 | 102; 9 | 175,537; 93% |
| 0.4 | 21.2 million; 123,210 | 287; 2,523 | 130 | |

**The release is better in each pair, and holds in none.** Every run broke failover and busy replies, with a longest delay of 5.5 s, and none lost or doubled a message. Its refusals fell with the stolen cores.

**Wrong guess:** that fewer, larger machines would do better. The same cores with 51 lines refused 1 to 12%, and with 32 lines a third.
