# New keys: how many first paths to ask for, and the storms at release 0.5

## The problem

[Asking once](asking-once.md) says that first paths are asked for all at once. They were not. A host listed its windows in one order and looked them up in another,
so first paths had the refreshes' window of 4, and refills had the 512 that was meant for first paths. **That entry's figures are of a window of 4.**
The change that brought this had dropped a test's bound on lookups at replicas that hang. Putting one back showed it: 5 lookups, where the design called for 100.

With answers that take 0.7 s, a host had new paths on 32 of 100 routes after 6 s. Old paths end after 9 s.

## The options

`rollover` at full size, on 32 cores without AVX-512. Each line is one run. Only those marked * shared a machine, and the first of them found its memory cold.

| Window for first paths | Build | All flows have new paths, s | Refused | Longest, s | Broken: failover; busy; 20 paths | Routes' lookups |
| --- | --- | --- | --- | --- | --- | --- |
| 4, by mistake | 8829f26e | 11.1 | 4,113 | 3.2 | 0; 14; 1 | 34,000 |
| The same * | bee3edc9 | 16.9 | 28,739 | 4.4 | 5; 27; 0 | 36,000 |
| 512, as designed, with a log of each "busy" | Near 8829f26e | 10.4 | 25,918 | 4.2 | 2; 196; 0 | 68,000 |
| **8, and one more for each answer** * | 4761edb6 | 8.4 | 10,950 | 2.9 | 1; 27; 0 | 38,000 |
| The same * | | 8.6 | 9,297 | 2.8 | 1; 26; 0 | 40,000 |

Asking for all at once doubled the lookups and brought the paths no sooner: beaconing has nothing yet in the first seconds, and those are the busiest.
So the window starts small, as the others do, grows to 512, and starts small again at the next rollover. The test's old bound of 5 to 14 holds again.

**Paths now come before the old ones end. No fall in refusals is shown:** the old window's two runs lie on both sides of the new one's.
Those of the new window all fall in the first 5 s, and hosts that are short of a processor are their likely cause, as in the runs whose reasons we read.

A build of the new window without link-time optimisation did far worse on a machine with AVX-512: 64,991 refused, paths after 18 s, and 1,083, 153 and 2 breaks.
It had refused 12,000 of them at the first rollover, which keeps its keys and uses no such window. We did not run the old code there.
A lab of 80 members on four shared cores was too noisy to rank the options: the old window refused 5,862 and 15,334, all at once 8,411, and the new 21,912 and 80,724.

## The route that always had 18 paths

`rollover` broke `enough_paths` once in run after run. The simulator showed it on `tessaline.topo` with no load: three routes between cores stayed at 19 paths for over 20 s.
A short route has its core replace the first 22 segments from that origin, ahead of the refill. After a cut those were still the same 22, and only 17 of them were served.

Leaving those out was not enough. With 36 cores, four of the 22 were asked of a neighbour and never came; we did not trace why. Those no longer count after 3 s, and the next ones are asked for.

**Still open:** with only the first rule, a cut of a core's fastest exit left ten routes of 14 with 8 to 14 paths after 20 s. We infer that the link carried most of each pool's choice, which is made anew only at the refill. That case was not run with both rules, and has no test.

## The other storms

8829f26e, on 32 cores without AVX-512, one run each. None lost or doubled a message.

| Workload | Refused; unknown | Longest, s | Broken | Cores: all; replicas' | Ready, s |
| --- | --- | --- | --- | --- | --- |
| `trunk-stampede` | 0; 0 | 1.8 | Failover 10 | 28.1; 9.5 | 64 |
| `carrier-outage`, 500,000 | 444,554; 0 | 3.9 | Failover 122,158, busy 2 | 28.4; 5.2 | 76 |
| `transit-peak`, 500,000 | 847,844; 1 | 4.9 | Failover 156,371 | 29.8; 5.7 | 67 |

Nearly every refusal is "too much is waiting to be sent". `carrier-outage` refused only after the carrier's death and return, and none at the nine cuts.
`transit-rollover` and `global-peak` at 100,000 have **no figure.** Our own time limits ended three runs. Two were on a machine whose processors waited 800 and 1,700 s for their host, and were ready after 116 and 206 s.

## What is left

In the 11 s after new keys, in the lab of 80 members, the profile is flat. Of replicas' 18 core-seconds, doors took about 8, workers 4.4 and the curve's arithmetic 2. Of hosts' 13.5, the directory took 2.3 and the curve's arithmetic 1.4.
Late lookups mostly wait for an answer from a core, with nothing under new keys to give meanwhile.

## A second reading

A model that wrote none of it read `lasting.rs`, `trust.memo`, parked lookups, `refill.rs` and `announcing.rs` for anything that is trusted and should not be. It found nothing, and ran no new fault against them.
A memo spares only the arithmetic, and every answer to a parked question comes from a view that was judged under the present trust.
Paths that are made up from the segments at hand may cross a peering link that neither end has lately vouched for, which a route's own answer leaves out.
