# The peak on many machines, with the new sender

**The question.** One machine of 32 cores tips near 500,000 messages a second, and its slowest messages wait for a processor. So it cannot say whether
2,000,000 a second holds every promise when processors are not the limit, or what happens when a whole machine is lost at that rate.
Nor has the new sender met real queues between machines, which no router of ours can report.

**The machines.** 51 of 5 cores, the shape that [carried most](many-machines.md#how-large-a-machine) within the target's 256 cores.
They differed by half in speed, their traffic crosses tunnels on their own cores,
and in every run some lost one to two cores to other tenants. The MTU is 9,000. No run lost or doubled a message.

## On 51 machines

| Build, in the order run | Offered /s | Refused; unknown | Longest; median, ms | `failover_1s` broken | Cores | Most cores stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 6e47a4fa | 2,000,000 | 287,009; 0 | 4,599; 61 | 10,781 | 93 | 1.4 |
| 0.3 | | 312,413; 0 | 4,398; 68 | 5,264 | 88 | 1.6 |
| 6e47a4fa | 1,000,000 | 0; 0 | 507; 31 | 0 | 62 | 1.7 |
| 0.4, on another set | 2,000,000 | 73,215; 0 | 4,050; 63 | 168 | 88 | 1.9 |
| 0.3 | | 2,266,347; 4,628 | 5,495; 94 | 85,691 | 99 | 1.7 |
| 0.4 | | 444,947; 20 | 5,354; 70 | 9,900 | 93 | 1.5 |
| 0.3 | | 87,600; 0 | 2,918; 55 | 2,187 | 83 | 1.0 |
| 0.4 | | 221,604; 27 | 5,109; 64 | 11,107 | 90 | 1.1 |
| 0.3 | | 622,718; 15,130 | 5,496; 64 | 12,264 | 87 | 2.3 |
| 0.4 | 1,000,000 | 13,994; 0 | 3,605; 39 | 587 | 66 | 1.9 |
| 0.4 | | 48,467; 691 | 5,486; 40 | 0 | 66 | 2.3 |
| 0.4 | | 0; 0 | 629; 32 | 0 | 58 | 2.4 |

Flows left the cut link within 400 to 500 ms in all three runs of 0.4 at the peak, and within 400 to 1,770 on 0.3. Otherwise the releases are within each other's scatter.
I had expected the flatter hosts to show. In the first pair ours took 45 cores against 38, sent 7.2 million probes against 4.3, and did far worse in the load's first 5 s.
The median machine had 1.7 cores idle and the fullest 0.7, so a few machines and their tunnels bind, and not the sum of processors.

**A lost machine, at 1,000,000 a second** (6e47a4fa, one run). The busiest was cut off 26.5 s into the run. Among the others the longest delay then was 888 ms, and nothing failed.
That run had refused 11,440 in its first 7 s.

## On 102 machines

The first attempt was spoiled by two mistakes of mine. I gave the machines back before I saw that 43 of their reports had not been copied, and the partition came after the load had ended.
The other machines' parts are lower bounds: four runs of 0.4 refused at least 638, 50, 37,512 and 51,765 messages, and their longest delays were at least 3.7, 2.2, 5.1 and 5.5 s.

One more run, on 102 machines that were neither tested nor rated, had the busiest cut off at 24 s. It refused 59,403 and left 59 unknown, with a median of 40 ms, on 85 cores.
The longest delay was 2.5 s across the cut, 5.4 s at 19 s with no fault near, and 3.5 s after the machine's loss. No loss or double was found, but 159,459 messages could be compared only by count.

**The answer is no, on these machines.** The median one had 2.8 cores idle, but one lost 3 of its 5 to other tenants. Twice the machines are twice the chances of such a one, and a host on it has no way round.
So the question as I put it, with processors that are not the limit, is still open. It needs machines that nobody shares.
