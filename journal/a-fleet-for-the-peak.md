# A fleet that carries the peak

**The question.** Which set of at most 256 cores carries `peak-cut` at 2,000,000 messages a second, within 600 ms across the cut and with none refused? And what tips the others over?
[51 machines of 5 cores refused 1 to 12%, and 32 of 8 a third](the-release-on-many-machines.md). One machine cannot say: the costs in question are those of real machines' lines.

**The target is missed: one run in nine of the finished set-up met it,** with 515 ms on 64 machines of 4 cores. Three refused nothing, and six held every promise.
The peak no longer collapses on chosen machines: the worst of those runs refused 0.25%, and none left a message unknown. Other tenants and the busiest line [stand in the way](#what-stands-in-the-way).

## How the runs were made

All machines are virtual (AMD EPYC with AVX-512), and their lines are tunnels on their own cores. Every run is at 2,000,000 a second, with an MTU of 9,000. None lost or doubled a message.

**The machines were chosen,** but for set A. A third more were started, and for 8 or 18 s each sent 640 Mbit/s to the others while it counted what else it could compute. Those counts differed two- to fourfold.
The best were kept, in order, and planned with `--speeds` that fall from 1.12 to 0.88. Each had touched about 2 GiB of its memory before the first run.

```sh
tessa lab plan peak-cut --machines … --cores 5 --speeds … --underlay-mtu 9000 --batch-wait-ms 20 --dir plan
```

## The last runs

The release build of fc052785, with thin link-time optimisation and no profile, on the best 51 of 72 machines of 5 cores. Eight more stood idle as spares.
One machine was swapped for a spare after the first run, and six after the second, when the busiest lines also went to the best tunnels. The last five runs had the same machines.
A machine is *harmed* if its witness saw a stall of 100 ms, or a fifth of its cores stolen. The clocks' correction is right to 6 ms.

| Build | Across the cut, ms | Refused; of those, with an end on a harmed machine | Promises | Median; 99%; longest, ms | Cores: ours; stolen | Harmed; most stolen from one |
| --- | --- | --- | --- | --- | --- | --- |
| fc052785 | 857 | 0 | Held | 58; 146; 1,066 | 64; 8 | 2; 1.4 |
| fc052785 | Some refused | 710; 581 | Failover broken | 65; 209; 2,587 | 73; 15 | 10; 2.6 |
| fc052785 | 1,470 | 2,463; 2,362 | Failover broken | 64; 172; 2,416 | 69; 16 | 12; 3.2 |
| fc052785 | 968 | 0 | Held | 64; 168; 1,220 | 70; 14 | 8; 1.8 |
| fc052785 | 699 | 3,791; 3,466 | Held | 67; 186; 3,941 | 72; 16 | 10; 2.9 |
| 9b4edb0d, with its own plan and a wait of 12 ms | Some refused | 7,307; 384 | Failover broken | 60; 217; 2,274 | 82; 16 | 11; 1.7 |
| fc052785 | 912 | 18; 0 | Held | 60; 154; 972 | 66; 11 | 6; 1.8 |

So the earlier build does not collapse on such machines either, and most of the gain over the earlier entries is the choice of machines. b8d33ca1 was not run.

## Where the time goes

No set of fewer than 255 cores was tried on chosen machines. Half of those cores are idle on average, and that is the room which a stolen machine needs.

| | 64 of 4 cores: the run that met the target (36d0c32f) | 51 of 5: the first above | The limit, and how it is counted |
| --- | --- | --- | --- |
| Worst delay across the cut, ms | 515 | 857 | 125: there, the notice back, and a way round |
| Cores of our processes | 63 | 64 | 27: [a program with no recovery](where-the-time-goes.md), on one machine |
| Tunnels and the rest; stolen; idle | 57; 12; 124 | 53; 8; 130 | |
| **Hosts: half; 90%; the last** | | | |
| Ready, s | 18; 19; 30 | 14; 16; 23 | |
| Slowest message of the first second, ms | 331; 537; 861 | 289; 382; 767 | |
| Across the cut | 244; 329; 516 | 275; 564; 857 | |
| In the other seconds | 375; 567; 835 | 536; 736; 1,067 | |
| **Machines: half; 90%; the last** | | | |
| Mbit/s sent | 710; 945; 1,371 | 923; 1,119; 1,525 | About 2,000 on the best |
| Most cores stolen in a second | 0.3; 1.2; 1.7 | 0.2; 0.7; 1.4 | |
| Fewest cores idle in a second | 1.6; 0.9; 0.5 | 2.0; 1.6; 0.6 | |
| **Messages, ms: late host + unsent + lost + links + nodes** | | | |
| Typical | 60 = 10 + 1 + 0 + 9 + 40 | 57 = 10 + 1 + 0 + 8 + 39 | |
| The slowest 1% | 175 = 12 + 10 + 16 + 36 + 100 | 180 = 11 + 8 + 30 + 37 + 94 | |
| The slowest flows across the cut, of those within a machine | 245 = 13 + 1 + 60 + 43 + 129 | 381 = 14 + 2 + 232 + 42 + 92 | |
| **Cores: computing; in the kernel, mostly sending; waiting for a core** | | | |
| Routers | 12.8; 16.5; 48 | 13.2; 17.3; 34 | |
| Hosts | 20.0; 4.5; 32 | 20.9; 4.5; 25 | |
| Replicas | 3.0; 1.2; 11 | 2.6; 1.0; 5 | |
| Idle for a disk | 0.02 | 0.01 | |

**Why the last were last.** A typical message waits for batches to gather. The slowest were lost or queued in a tunnel, and waited 250 to 400 ms for each timeout.
On the 64, the slowest had an end on a harmed machine, and its first resend did not arrive in time either. On the 51, ten of the run's twelve slowest crossed one core member, a router of which had a slow tunnel that no witness flagged.

## The runs before, in order

Sets C and D played 54 s with four cuts. Sets A and E ran true release builds, of 9b4edb0d and 36d0c32f; the others had no link-time optimisation.

| Set | Placement; wait, ms | Across each cut, ms | Refused | Promises | Median; 99%; longest, ms | Cores: ours; stolen | Harmed; most stolen from one |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A: 36 of 7 cores, as they came | Old; 12 | Some refused | 20.6 million | Two broken | 279; 3,899; 5,717 | 150; 18 | 6; 4.4 |
| | Old; 8 | Some refused | 17.2 million | Two broken | 240; 3,342; 5,507 | 142; 18 | 8; 3.5 |
| | Old; 12 | Some refused | 18.6 million | Two broken | 242; 3,277; 5,520 | 144; 16 | 5; 2.9 |
| B: 64 of 4 | Fewest crossings; 12 | Some refused | 61,684 | Failover broken | 47; 223; 2,619 | 75; 9 | 7; 1.8 |
| | Fewest crossings; 18 | 444 | 34,039 | Held | 54; 160; 4,618 | 67; 11 | 10; 1.9 |
| | Old; 12 | 816 | 0 | Held | 47; 129; 1,042 | 68; 8 | 2; 1.9 |
| C: 51 of 5 | Room for trouble; 12 | 946, and three with some refused | 28,896 | Failover broken | 51; 150; 4,209 | 76; 11 | 9; 2.5 |
| | The same; 12, not growing | Two with some refused; 780; 766 | 12,161 | Failover broken | 51; 164; 1,515 | 78; 11 | 11; 2.6 |
| | The same; 20, not growing | 524; 630; 831; 764 | 0 | Held | 58; 143; 831 | 69; 10 | 6; 2.0 |
| D: 72 of 3 and 8 of 5 | Hosts apart; 20, not growing | Some refused in each | 2.4 million | Two broken | 82; 549; 5,697 | 92; 20 | 11; 2.2 |
| E: 64 of 4 | Hosts apart; 20 | 775 | 151,552 | Held | 62; 242; 3,059 | 71; 13 | 12; 2.5 |
| | | Some refused | 23,058 | Failover broken | 62; 213; 2,244 | 70; 15 | 11; 2.5 |
| | | **515** | **0** | **Held** | 60; 154; 861 | 63; 12 | 13; 1.7 |

Set A left 0.5 to 0.9 million unknown, and D 28,524. A second run on D was stopped, since the first had answered for that shape.

## What each change gained

Other tenants move the outcome more than any change but the first, so the others are judged by counts, from one or two runs each.

| Change | By itself | Kept |
| --- | --- | --- |
| Machines that were chosen, and lines under 1 Gbit/s | From 17 million refused to under 160,000, on machines of 4 or 5 cores. The two were not separated. In set A the median line carried 1.7 Gbit/s and took about 2 cores, and the same six machines were a quarter to two thirds slower in each run | It needs no code |
| **A member's hosts on different machines** | Hosts with timeouts compute about three times as much, and a member's hosts have them together. In set B the machines with five or six of one member ran out of processor time at the cut or its repair, and stayed so for seconds. In set C one machine did, at one cut of twelve. It costs 0.15 to 0.2 crossings a message | Yes |
| **A wait of 20 ms, in place of 12.** `batch_wait_ms` may now be 24 | Our cores from 78 to 69, and false timeouts from 701,000 to 225,000. The median rises by 8 ms | Yes |
| A wait that does not grow as its machine fills. Other machines' senders cannot foresee that growth | Nothing: 701,000 false timeouts for 582,000 | No |
| Machines of 3 cores, for lines of 600 Mbit/s | Worse: 66 cores idle in place of 124. By the test, a line of 640 Mbit/s costs a machine about 1.6 cores, with its hypervisor's part | No |

## How many lines a message crosses

A message makes 5.06 hops: 2 with a host, 2.48 over links and 0.58 between one member's routers. While those routers are apart, the last kind always crosses, and so do 0.77 of the first: **the floor is 1.35.**
The rest is links, and a domain's 70 members are linked too densely to be split among eight machines. The variants below are of a throwaway search, by annealing on the same prices.

| Placement on 51 machines, by the forecast | Crossings a message | Thousands of messages a second on the median; the busiest line |
| --- | --- | --- |
| The lab's search, before | 2.76 | 216 (the mean); 389 |
| Annealing, for calm traffic only | 2.58 | 193; 398 |
| Fewest crossings: that, with ways at 0.4 of their price; at none | 2.45; 2.44 | 180; 349 |
| That, with higher powers and a member's hosts apart | 2.66 | 200; 325 |
| Room for trouble: hosts apart, ways at their price, the cuts' detours, and each domain's hosts at thrice their cost in turn | 2.86 | 224 (the mean); 367 |

Calm lines carried what was forecast, to 5%. So a better search saves a tenth at most, and only by gathering what then fails together. The lab keeps its search.

## Why the slowest waited

[A patch](patches/late-resends.patch) logged the parts of a sample of late timeouts in set D, whose starved machines gave 195,000. Means, in ms:

| Resent after | RTO | A guessed queue | Routers' reports | Either host's lag | Past its due time |
| --- | --- | --- | --- | --- | --- |
| 300 to 450 | 300 | 0 | 26 | 26 | 42 |
| 450 to 700 | 396 | 0 | 61 | 41 | 76 |
| 700 to 1,200 | 467 | 2 | 74 | 298 | 108 |
| Over 1,200 | 795 | 3 | 99 | 452 | 315 |

- **Waits of over 2 s have two causes.** The allowance for a lagging host, which can reach 2 s, comes on top of an RTO that has itself followed the queue. And some packets were up to 4 s past their due time,
  which by the code only parking explains: from stage 2 of a search, a packet waits until some ack ends that search. Both concern a peer that is behind or silent, which more resends would harm.
- **A guess or a limit holds next to nothing.** That was my guess, and the earlier entry's. Of the resends that left late, 11% had a limit.
- **Below 700 ms it is the RTO,** which follows a queue that nobody reports. Shorter allowances would gain about 100 ms there, so the sender was left alone. The patch's switch for that has no result.

## What stands in the way

1. **Other tenants.** A machine of 4 or 5 cores needs about half of them for its share. In most runs one loses more than that for seconds, and its tunnel, one thread, then carries 300 to 600 Mbit/s. Nothing gets its hosts' messages through.
   About half of such machines were the same from run to run, and the test had passed them.
2. **The best detour takes the whole rescue at once.** In two runs the slowest message across the cut (816 and 775 ms) had been resent within 140 ms, over `2-ff00:2:2#8` and `3-ff00:3:3#1`, and again only 510 to 560 ms later.
   The tunnels lost some hundreds of datagrams in that second, with no machine full. That path changes routers within a member, so no placement spares it. Spreading a rescue over several detours would; it was not tried.
3. **The busiest router's line.** It carries 244,000 messages a second by itself, and its machine 1.3 to 1.7 Gbit/s when calm. Any trouble adds a quarter to all lines.
   On 51 machines that one then reached about 2 Gbit/s and dropped packets, **in five runs of six and with none of its cores stolen.** So the miss is not other tenants' alone.
   On 64 machines the planner gives it a tenth less. A machine for that router alone would be the next thing to try.
