# New keys, counted by cause

## The problem

With a domain's 110 keys replaced, `rollover.yaml` took 8.3 s to recover, broke promise 5, and collapsed in other runs.
`transit-rollover.yaml` always collapsed, and once broke promise 3. Pacing had been added three times, each time on a guess.

So we counted. A local patch had every process log, each second, its thread's processor time in some thirty places, and its
checks, questions and segments by kind; a script read `/proc/PID/schedstat` beside it. All runs below are the full topology at
100,000 messages a second, with new keys at 3 s of 20. Each is one run. The counting itself costs a core or two, and
*shared* means 19 to 28 cores on a machine that also ran compilers. A signature check took 100 µs there, and on the quiet one too.

| de849a6, shared: core-seconds in the first 10 s | | Needed? |
| --- | --- | --- |
| Replicas and hosts take in the TRC and its chains | 17, and as much again in their transport | Once each. They parsed them two or three times |
| Hosts judge their paths | 17 | Once. They did so twice a second until the paths ended |
| Hosts verify; make paths | 17; 9 | Yes |
| Members' replicas verify | 19 | Yes, but for the usual sets that came too early |
| Cores' speakers: beaconing; all else | 6; 19 | See [work-by-need](work-by-need.md) |

The least that gives every flow a path is about 280,000 checks, half at hosts and half at their replicas, since neither believes
the other. With the rest, and the counting, that is 80 to 90 core-seconds, where the messages leave 12 to 17 cores.
**So 3 s is out of reach on one machine.** What could be had was the difference between slow and collapsed.

## Why it collapsed

1. **Every process was runnable at once.** With 48 lookups open on each of 512 hosts, half of all the work was in flight. A turn of
   3 ms then waited up to a second for a processor, and "busy" came after 2 s.
2. **Senders took that for loss, and asked for detours.** Those lookups brought 146,000 of the 272,000 segments that members'
   replicas took in. They ran ahead of the budget, as lookups for a route without a path do.
3. **The cores had no headroom.** At their rank in the lab, the fair share of a core's speaker on a full machine was 3% of a
   core, which on `transit.topo` is what it uses when nothing happens.
4. **A slow answer was never good enough.** A part that was in doubt served only questions that came within 300 ms of *asking* for
   it. Once a source took longer than the deadline for "busy", each retry had it fetched again. We found this by reading.

## What we changed

| `tessaline.topo` | Machine | All flows have new paths | Refused | Late replies | Timeouts a second, at most |
| --- | --- | --- | --- | --- | --- |
| de849a6 | Shared | Not in the run | 0 | 115 | 48,000 |
| Verdicts kept, parsing once, cores ranked higher, busy at 0.9 s, short turns in beaconing | Quiet | About 9 s, a few never | 2,811 | 234 | 153,000 |
| Also ten rounds, and no lookups for detours meanwhile | Shared | 6.2 s | 0 | 6 | 52,000 |
| Much the same (b6a7952), with 23 cores | Shared | Not in the run | 188,437 | 995 | 209,000 |
| The same with an early state of the new sender | Quiet | About 8 s, a few never | 32,947 | 133 | 315,000 |

The rows differ in more than we changed: sessions and the sender were rewritten meanwhile. What the counts show, the last two from one run with both:

| Change | Count | Before | After |
| --- | --- | --- | --- |
| A segment's end is worked out once | Hosts judging, core-seconds | 17 | 5 |
| Held chains are not parsed again | Hosts taking in trust, core-seconds | 6.4 | 3.3 |
| No lookups for detours meanwhile | Replicas verifying, core-seconds | 41 | 17 |
| Ten rounds | "Busy" to hosts | 25,000 | About 3,000 |

**Ten rounds, not a timetable.** A host keeps a tenth of its waiting routes in flight. That is a closed loop, so idle machines are done
in ten round trips, and a full one is never handed more than a tenth of the work. A fixed window of 8 would have taken a host with 420
destinations longer than its old paths last.

**Who goes first matters more than when.** The last trigger was the second in which all 1,770 processes take in the chains. We built
a flood that gives each member its own moment within 2 s (2a5f271), and tried it against the lab's ranks. That commit with local switches,
on 32 quiet cores, with no counting, new keys at 3 s of 13; one run each:

| Niceness of cores'; members' replicas | In turn | Recovered, s | Longest message, ms | Refused | Timeouts | Late replies |
| --- | --- | --- | --- | --- | --- | --- |
| 5; 14 | Yes | 4.8 | 1,953 | 1,347 | 63,269 | 1 |
| 5; 14 | No | 4.2 | 1,338 | 10 | 22,450 | 0 |
| 8; 17, and twenty rounds | Yes | 4.9 | 1,170 | 0 | 15,894 | 0 |
| 10; 19 | Yes | 4.4 | 607 | 0 | 4,688 | 0 |
| 10; 19 | No | 4.6 | 855 | 0 | 8,054 | 0 |
| The same ranks, `transit.topo` | Yes | Never | 5,888 | 67,247 | 664,050 | 1,183 |

The turns gained nothing that these runs show, so they are gone. Hosts have a niceness of 5 to 14, and the lower the replicas, the calmer
the senders. We took 8 and 17, not the best row: at 19 a replica on a full machine gets little more than it uses when idle, and we had no
run of the peak with it. This is the lab sharing one machine, and no gain of the product.

**Hosts follow the refill by a flag.** They used to guess from the time when beaconing was done, and kept thin sets. An answer now says
that it still holds segments without trust. In the simulator (`--example rollover -- tessaline.topo 10 1 refill`, 4,200 routes), two links can take all paths of 1,401 routes
at 10 s, 880 at 30 s, 219 at 50 s and none at 90 s, where 740 were left. With pauses that doubled without bound, 125 were. No one link or
router strands a route at any sample.

## Promise 3

It broke in four collapsed runs of `transit.topo`. We traced two hosts of one: both read the new TRC 16 s after it was published, and
dropped their paths in the same turn. Nothing unverified was used; they had not heard. Each hop of the flood takes three messages, and
a starved core took half a second for a turn. A TRC that is overdue is now sent on unasked; we have no collapsed run with that to show its gain.

Reading found a second way. A host that had stalled took a message, and sent it, before it looked at its directory again.

## Simulator seed 20005754

A core restarted under a lapsed key, was dialled, and restarted again with its new one. The caller never sent on that connection, since its far
end was unproven, and so never learned that it was dead. Lookups stayed busy until the keepalive, up to 27 s. A script of the same
crashes failed in 9 of 200 timings.

## Wrong guesses

- **"The cores only need more processor."** At the routers' rank they took 8 cores for 18 s on `transit.topo`, and starved the hosts. The
  work was beaconing's, and mostly in vain.
- **"Vain redials keep the cores busy."** Waiting 6 s in place of 0.5 before a rival is dialled changed nothing.
- **"Lookups for detours may stay, if they draw on the budget."** 512 budgets are 256,000 checks a second. Their count did not fall.
- **"A route that lacks a spare on a partial answer may as well fetch everything."** One host did so for 30 s at a start, because a core that
  had been slow for 2 s was its only way round a router, and was passed over for 30.
- **"A parked question hears of every change."** Not of one that another route had fetched in the pause before it parked. That route then
  waited 3 s.

## Still open

`transit-rollover.yaml` collapses. Its 78 cores take 8 to 11 processor cores from the first second, their turns last half a second, the chains
take 7 s or more to spread, and senders time out meanwhile. Its messages leave fewer cores free, too.

## Not built

| Option | Why not |
| --- | --- |
| Verifying on a thread of lower priority | It moves 35 of 85 core-seconds, and none of the first second's. The old paths' end does not wait for it |
| A replica that picks before it verifies | Saves up to 5 core-seconds, and would have unverified segments decide what is served |
| Segments signed ahead with the next keys | Would make new keys as cheap as kept ones. But the next keys would be in use all the time, and so no safer than the present ones |
