# The work that follows a link state, and what is left of the peak's delay

**Problem.** At the peak, delays rose 2 s after a cut, and hosts stalled again at the repair. [The last account](keeping-leases.md) blamed route updates, with no profile.

**How I knew.** `perf record -a` at full size, on f5a2d216. The hosts' directories took up to 3.6 cores after the cut and 2.8 after the repair, against 0.1 when calm.
I had expected signatures. Those were a tenth. Most was `RouteState::need`, which lists the risks of 32 paths: every host did that at once, and after a repair for every route.
A host of low rank that works for 4 to 8 ms then waits about 120 ms for its next turn.

All figures here are single runs on 32 cores, with frame pointers and a log of slow messages. The first machine was faster than the other two, which lacked AVX-512 and could not
carry 500,000 messages a second. **No two builds were alternated,** so only large differences mean anything.

## The rule

A route keeps two-byte fingerprints of what its paths cross. Only the routes that a link state concerns are judged, one after another over 4 s. One with no path left goes at once.
Risks that need no spare are left out before paths are compared, so the comparison ends early. Those three were not timed apart.

| Directories of all hosts | Before: 500,000/s, the fast machine | After: 350,000/s, a slow one |
| --- | --- | --- |
| Most cores in half a second, after the cut | 3.6 | 1.5 |
| The same after the repair | 2.8 | 0.7 |
| Mean delay before the link states, and at its worst after them, ms | 96; 598 (still draining its start) | 74; 83 |

The work after a cut is spread, and hardly less: about 7 core-seconds on the slow machine, against 9 on the fast one. Replicas still take 1.3 to 1.5 cores more for 2.5 s.

## What did not pay

| Guess | Measured | |
| --- | --- | --- |
| Hosts starve because of their low rank | All level with small routers: 8.0 million refused, against 2.0 | Dropped |
| A starved host submits 2,048 messages a turn and reads 512 packets, so it should read more | An overloaded quarter: 1.75 million delivered, against 1.92 | `patches/reading-first.patch`, `X=3` |
| The directory should yield to unread packets | A host that takes 120,000 messages a second makes 3,000 lookups at once. Without yielding its mean delay rises by only 2 to 4 ms; with it the run was worse | The same, `X=1` |
| A carrier's or a duct's failure strands routes | None of 9,700 loses all its paths: `stranded carrier-outage.yaml @8` and `@25`, with 24 routes a host and 60 s of beaconing first. That is an eighth of the lab's routes | Nothing built |

That patch is for fb485879. Its runs shared their machine with compilers.

## More probes for leases: not taken

At 100,000 messages a second the worst of a calm second was 320 ms, with a mean of 51, and the slowest messages at the cut had waited for a knock.
One probe for 16 messages is too few for a small host. In `patches/a-probe-for-each-message.patch`, for 1023bf9a, each message that is acknowledged within a second pays for one.

By itself, on a noisy quarter, it took the knocks from 2,393 to 733. But the old sender then failed `very_many_sparse_flows_through_a_deep_queue_are_told_not_sent`, and the new one
took 1,035 ms in `quiet_flows_deliver_within_a_second_while_the_network_slows_down`. I found the cause of neither.

## The lab's own notes

A host's queue to the collector starts again when it is empty, and a busy host's never was. So hosts faulted in new pages of a file on the messages' path, 48 MB a second by my count.
In a quarter's profile that was 2% of their time. The collector now empties the queues. I expected that to cure the start, and it did not.

## Where the rest goes

**The target of 300 ms is missed.** These are of a draft of the new sender with the patch for leases, on a slow machine:

| | Across the fault, ms | Longest of the run | Refused |
| --- | --- | --- | --- |
| `peak-cut`, 300,000/s | 717 | 5,474, at the start | 229,714 |
| `carrier-outage`, 300,000/s | 635 at the kill; **3,103** at the duct | 3,103 | 0 |
| `stampede`, 100,000/s | 401 | 609, at the start | 0 |
| The same on f5a2d216 and the fast machine | 550 | 550 | 0 |

| Part of the peak's delay | ms | Evidence |
| --- | --- | --- |
| The last way there | 110 to 140 | From the last try to delivery. The floor is 85, and the rest is batching |
| **Until the resend that arrives** | 430 to 590 | The slowest left at 17 and at 593 ms. Most had one resend, and some a first at 270 to 340 that was lost too. I take those for timeouts, with no notice |
| A knock that the cut loses, in place of that | 360 to 490 | When such messages first left |
| Link states and the repair | Under 10 on the mean | The worst of those seconds was 550 to 600 after the cut, and 280 after the repair |

The worst of a calm second is 200 to 330 ms. The last account took that for one slow trip. But few of the messages over 220 ms left once and at once: most were resent, or had knocked.

At the duct, the two slowest messages were not tried for 2 s, and left at the same moment, probably with the link state.

**The start tipped every run of the peak here.** In the first second of a machine's first run, page faults took 1.4 cores more than usual in hosts, and 2.2 in routers.
But my log had each host create a file at time 0, and hosts submitted their first messages up to 1 s late. That may have caused the tipping or worsened it; I made no run without it.

**Next:** find why flows wait over 400 ms for a resend, and why those at the duct stop trying. Then profile a start with no log.

## A second look at full size

Clean builds, in turn with 0.3, on slow machines at 300,000 a second; [earlier-figures.md](earlier-figures.md) has the runs. They hold the door and the routers' changes too.

The first pair of `carrier-outage` looked like a bad regression: 1.8 million refused against 4,031. In that run the processors waited 15 s for their host, against 3.5, and the idle network
took 5.7 cores. Three more pairs, with waits of 2 s at most, did not repeat it: 404, 0 and 0 refused, against 110,828, 1,131 and 0. `failover_1s` broke 9,540, 198 and 27 times, against 3,915, 6,021 and 27.

0.3's worst moment there is at 16 to 20 s, with mean delays of up to 780, 150 and 109 ms, where ac75f7f8 has 103, 98 and 124. But its replicas take a core more throughout, which routers and hosts only just
give back, and it starts 2 to 8 s later in 1 to 2.8 GiB more. The door's second thread and its allocator are the suspects; they have not been timed alone.
