# What comparing paths costs, and why senders do it

**Problem.** A sender in trouble was dearer than a calm one, so overload fed itself. In a run of 9b4edb0d at 1,000,000 a second, comparing paths took roughly 0.8 cores
before the cut and 3 after it, of which weighing losses took 0.1 and 1.3. That run refused a tenth of its messages, on a machine that carried 1,400,000.

**Result.** The same decisions take about a third less. **The aim of next to nothing is missed:** the two rules that remove most comparisons may cost failover, and wait as patches.

**Method.** `peak-cut` at full size on 32 cores with AVX-512, without link-time optimisation. Hosts counted by cause, and read a switch four times a second
(`patches/comparisons-by-cause.patch`, for 798166c4). The machine's speed differed by a third between runs, so only counts, and phases of one run, compare.

## Why they compare

With the first change below, and the old rules. All are a second, for all hosts.

| | Calm, 1,000,000 | 3,000,000 offered | The same, 5 to 12 s after a cut |
| --- | --- | --- | --- |
| Comparisons | 30,000 | 46,000 | 48,000 |
| Of which reviews; acks of trials for a return | 19,000; 9,000 | 24,000; 12,000 | 24,000; 9,000 |
| Trials' probes; moves | 16,000; 2,000 | 21,000; 5,800 | 19,000; 6,400 |
| Losses that were blamed; taken back | 250; 250 | 4,100; 2,900 | 7,000; 4,300 |
| Weighings; of which with changed losses | 14,000; 430 | 9,500; 3,400 | 10,000; 5,500 |
| Losses in a weighing; parts that it convicts | 21; 5 | 44; 12 | 92; 18 |

So **timeouts are not the main cause: the reviews' budget is always spent.** A path's least round trip is one that missed every node's batching wait. Once the waits are long, every later one is
"slower", and each peer tries another path, finds it slow too, and goes home. That begins between extra waits of 13 and 17 ms: at 13 there were 1,700 comparisons a second.

## The same decisions, more cheaply

The pinned hashes of the seeded runs did not change.

| Change | Was |
| --- | --- |
| A route lists each part once. A comparison charges those from a table of 8 bytes a part, and each candidate sums its places | A record of 112 bytes and one of 32 for each part, and two scans of the suspects |
| A weighing works on flat lists. The blames lie apart from their losses, and each loss keeps its culprit | A dozen passes that looked each blame's part up. Each new loss went through all blames |
| What an ack changes of a part is one cache line | Two or three |
| A trial asks whether a path is wanted only if it could be the first | The delays of every part of every faster path |
| A cover asks what a path has in common only if its price can win | For each path, in each round |
| A suspect's verdict passes over losses by a sketch | A scan of their blames |
| A part's queue is found by the part's number | A hash for each part of each toll and each packet |

| Millions of instructions in `HalfIdle`, seed 1, with the same hash | Before | After |
| --- | --- | --- |
| All plans | 825 | 573 |
| Their ratings, with weighing | 625 | 415 |
| Picking trials; spares | 70; 58 | 45; 42 |
| Tolls outside plans | 34 | 19 |

Within those rows the changes were not timed one by one. By the profiles, comparing paths took about 1.05 cores at 3,000,000 offered with the first five, where the earlier build took 1.7 at 2,000,000.
A comparison then took about 12 µs, and weighing was still half of it all. `prefetch_to_compare` no longer visits each part: the loads of the small table overlap by themselves, and it asks only for the route's three lists.
`Peer::rate` cleared `is_last_resort` on its own fresh ratings, so nothing else saw that. It is now an input of the rating.

## No delay that batching explains: a large cut in comparisons, not kept

`patches/batching-is-no-delay.patch`, for 2ab0f999, has the rule and its test. A path is slower only beyond the batching that its last comparison knew of, so a longer wait still brings one review, which may find fewer hops.

| Without; with | Comparisons a second | Delay, ms | Across a cut, ms |
| --- | --- | --- | --- |
| Phases of one run at 1,000,000, with extra waits of 17; 15 ms | 27,000 to 34,000; 600 | Mean 74; 67 | |
| Phases of one run at 800,000, with 13 ms | 1,700; 400 | Mean 62.8; 64.5 | 376, 382, 311, 393; **720** (the run's first), 328, 342, 364 |
| Three runs each at 1,000,000, on a quiet machine without AVX-512 | Not counted. Probes fell from 200,000 to 114,000 a run | Median 81; 78 | 428, 462, 534; 505, **708**, 464. Off the link in 311, 365, 454; **809**, 285, 318 |
| `PeakCut` of the trials, the worst of each of eight sets of six seeds | | The same | 319 to 468; 311 to 516. Off the link in 125 to 164; **130 to 307** |

On the quiet machine hosts saved 1 to 2%. In overload it left 18,000 to 21,000 comparisons a second of about 45,000, together with the next rule. Seed 1 of `PeakCut` took 434 ms, which its test does not put up with.

**The wandering seems to help failover by accident.** Links fail together, and a host gets a notice only for those that it has just used. In the traces of three slow seeds, peers fled onto another cut link
of which their host had not heard. Hosts whose peers wander have probably used more links. The real runs' outliers were not traced.

**What to try next:** have a peer that flees a notice prefer links that its host has just used and has no notice of. Then take this rule again. Or apply it only while a host is behind.

## Also not kept

| Rule | Gain | Why not |
| --- | --- | --- |
| A starved host takes back a timeout however late its ack comes (`patches/starved-late-acks.patch`, on top of the last) | Acks that were too late to count fell from 3,900 to 9,100 a second to 200 to 1,000, and convicted parts to a fifth. But that run's machine was faster | `Stolen` of the trials left the cut link later in two sets of seeds: 567 became 695 ms at the median of 5, and 415 became 517 of 16. No test of one slow host could show its gain |
| A host that refuses keeps its aim of 50 ms, and not 20 | Two seconds after a burst, 18,000 and 6,000 were refused against 77,000 and 15,000. In the next run, 2,000 against none and none | No gain that repeated |
| A blame is dropped once its part has a proof and next to no share | By count, half of all blames | Not built: it changes the estimate, for 0.2 cores |

## Overload

| 3,000,000 offered | Delivered, thousands a second: before the cut; in the 12 s after it | Unknown | Longest, ms |
| --- | --- | --- | --- |
| The first five changes, which is nearest to what is kept | 1,270 to 1,370; 1,070 to 1,290 | 9 | 4,827 |
| With both patches, on a faster machine | 1,710 to 1,970; 1,510 to 1,810 | 0 | 3,959 |

- **A burst does not tip the network.** Seven times, 1,000,000 or 1,100,000 a second leapt to 3,000,000 for a second. Refusals ended within 2 s of its end six times, and within 3 s once. Three of those had the patches.
- **After a cut, goodput is 11 to 14% lower on average, so the target of a tenth is missed there.** So is that of no unknown outcome, without the patches. In the second run replicas went from 2.6 cores to 5.3 and then 3.6, and other processes from 0.3 to 0.9. No function of the sender grew by a tenth of a core.
- **Memory is not flat.** The machine's heaps grew by about 85 MB a second, and the lab's notes by 90. In 100 s of overload in a lab of 50 members, hosts grew by a tenth and levelled off after a minute.
  Routers and replicas stayed flat. The lab's own process went on growing by 2 MB a second, or 8 bytes for each refusal.
- **The slowest messages wait for their host:** 1,270 of the slowest 1%'s 1,671 ms pass before they are submitted. A host with several times the median load gets no more of a core than the others.

## Wrong guesses

- **"False timeouts bring the comparisons."** In overload they brought about a quarter, and next to none in a calm.
- **"A host that has begun to refuse goes on, because it then aims at shorter waits."** Neither the lab nor one slow host in the simulator showed that.
