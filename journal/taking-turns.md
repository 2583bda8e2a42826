# A router that wakes lets the host finish its round

**Problem.** At full size the slowest message across a cut takes 300 to 600 ms, where 99.9% of that second's take about 200.

**How I knew.** Traces of the slowest messages had one stall of a host in nine of ten, of 80 to 430 ms, often after a millisecond of work. Those hosts were small ones, at niceness 11 to 14, and no router was late.
`patches/a-member-waits-once.patch`, for 9b4edb0d, counts how late each nap ends and how long each round lasts. Its script changes the nodes' scheduling from outside within a run.

**Cause.** Routers wake about 2,000 times a second on each core, and each may put the running host aside. That host has messages in hand. It also has a seventh of a router's weight, so its turn is long in coming back.

**The rule.** From 512 nodes on a machine, routers are in Linux's batch class. One that wakes then waits until the running process sleeps or has used its time slice. **Nobody's share changes,** so routers still go first on a full machine.
It is the lab's rule, since a member's router shares no core with a thousand others. Smaller labs stay as they were.

## The options

Full size on a quiet machine of 32 cores without AVX-512. The variants took turns, with five cuts of 0.8 s each. A stall is a late nap or a long round within 1.2 s of a cut; the figures are sums.

| | 500,000 a second: hosts' stalls over 64 ms; routers' over 16; timeouts, thousands | 900,000: the same | 2,000,000: thousands delivered; timeouts a second |
| --- | --- | --- | --- |
| As it was | 36; 49; 85 | 254; 10; 163 | 1,294 to 1,690; 1,000 to 23,000 |
| **Routers in the batch class** | **2; 25; 62** | **30; 8; 107** | 1,261 and 1,407; 2,400 and 3,500 |
| No host beyond niceness 7 | 26; 92; 88 | 902; 592; 189, nearly all the stalls at one cut | 1,119 and 1,193; 31,000 and 41,000 |
| Both | 1; 7; 65 | 75; 118; 134 | Not run |
| Hosts have slices of 0.4 ms | 15; 18; 64 | 1,865; 424; 190, and it tipped once | 1,181 and 1,395; 8,000 and 12,000 |

Calm seconds' delays were alike for all. Higher ranks for hosts harm an overload, as [they did before](sudden-peak.md).

**The worst delay across a cut is not shown to be shorter there.** Those cuts came every 4 s, and a cut within 10 s of another has messages wait for barred paths, whatever the scheduling.
One run on another machine, at 500,000, had cuts of 2.2 s, so that the link states came too:

| | As it was, three cuts | Batch class, two |
| --- | --- | --- |
| Hosts' stalls over 64 ms | 9, 14, 16 | 0, 0 |
| 99.99% within, ms | 204, 272, 252 | 196, 188 |
| Longest | 332, 344, 344 | 276, 316 |

**Cost.** None showed in cores or in routers' stalls. Two phases past capacity are too few to rule out a few percent of goodput.

**Not settled:** the batch class for hosts and replicas too. My run of that lost 5 to 9 cores to other tenants. [One earlier run](growing-batches.md) with routers and hosts in it was worse.

**Wrong guess:** that a short slice would help a light host, since the scheduler then gives it an early deadline. It is put aside after each slice, and waits again.
