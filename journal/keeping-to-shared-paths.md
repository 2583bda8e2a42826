# Keeping to shared paths through stalls

A first version of this caused GW-88, and was reverted. [The second](#the-second-version) is in use.

## Problem

Payments should cross no network that their receiver forbids while a shared path works ([PAY-9](bugs/pay-9-packets-on-a-carrier-that-the-receiver-forbids.md)), and must arrive
within 1 s when none does (GW-88). In four traced failures, the cut itself never ended the preference. Three times a stall did, on the one shared path that was left, 3 to 49 ms after the first timeout.
In the fourth the preference never took effect, probably because the route had no shared path yet (see the end).

The rule had five triggers, and each acted at once: a conviction, one slow sample, a late hello, and two forecasts from the RTO. A stall can set off every one, and the late answers that
take them back come too late. Giving up then lasted 10 s.

## Options

| Option | Result |
| --- | --- |
| The receiver's policy binds payments | GW-88: 0.8 to 2.2 s, measured [earlier](answers.md) |
| Probe another path, to tell a stall from a cut | That probe is a packet on the forbidden network. Not built |
| **Every sign is only a doubt, which must last a third of a second** | Below |

The way back is the trial that a faster path gets, so it needs no timer and no further answer.

## Measured

In simulation: 50 payments of 2,425 bytes a second, two shared paths and one other. The worst delay in ms, one seed:

| Round trip | One cut | Both cut | Both lose 60% | 25% | Drop large packets | Add 400 ms | Pass 33 packets a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 43 | 336 | 199 | 125 | 336 | 336 | 360 |
| 80 | | | 491 | 375 | 375 | 375 | 298 |
| 100 | 190 | 345 | | | | | |
| 220 | 370 | 528 | 896 | 884 | 628 | 513 | 608 |
| 300 | | | 788 | 826 | 645 | 553 | 828 |

With one cut nothing strays, now also at 220 ms. The price is paid where every shared path fails on a long way. At 220 ms the old rule took 368 to 412 ms,
and at 300 ms it took 488, or 798 on the narrow line. At 80 ms it took 162 to 276, or 528.

On real processes, two to seven runs at a time on a machine with a load of over 100:

| | Runs | With stray packets | With an answer later than 1 s |
| --- | --- | --- | --- |
| Before | 66 | 6 | 1 |
| With doubts that must last | 132 | 4 | 2 |
| And asking for more paths | 84 | 0 | 3 |

The late runs took 1.0 to 1.6 s, with medians of 86 to 563 ms where a calmer machine has 30. They were not traced.

## What I got wrong at first

- I took a path for lossy only if a part that others avoid was convicted. With no packet on those others, the blame can fall on what all have in common, and a payment took 1,345 ms
  at 220 ms and 60% loss. Now any convicted part counts for a path that has lost three packets, and a message's last try may take every path. The two were measured only together.
- A trial ended as "no better" while its first probe was still under way, which put a return off by 1 s.
- I thought that stalls were the whole cause. Three more traces showed payments straying for their first 0.3 s, with no loss. Just after the network's start, the payer's route lacked one of its three paths in 4 runs
  of 30, and presumably both shared ones in those three. A route with fewer than two shared paths now asks for more, once, and takes one that turns up without a trial. Then 1 route of 84 was short.
  That request does not name the receiver's policy, so a large route can still lack a shared path that exists.

## The second version

The invariant: a steered peer's packet takes a path that is not shared only while no shared path works. `Peer::keep_shared` owns it, and every choice of a path goes through that.

| Change | Why |
| --- | --- |
| The endpoint keeps the preference, and a steered peer has a route of its own, made of two looked-up ones | A filter cannot find a path. A peer forgot its preference with its sessions, and two endpoints of one host overwrote each other's. The courier's repeats of it are deleted |
| It begins when the policy is heard, not at the first answer | The lookup is then done before the next payment |
| A heavy loss is a path's measured [debt](debts.md), not a conviction | Two losses by chance convict |
| A notice is only a doubt | The simulator has no notices. A real neighbour sends one 70 ms into a router's stall, and the test failed 4 of 4 |
| The shared paths get a second try, within half a second | A dead spare took the resend, and the probe of the sound path was still under way at a third of a second |
| One answer brings the peer back, unless the path has lost three packets | Else it chose the fastest of all paths while it waited for a trial |

Why the first version took 1.9 s is still not traced. The second does not: see [GW-88](bugs/gw-88-late-failover-from-shared-paths.md).
In simulation the worst delay with both shared paths cut is 336, 426 and 524 ms at round trips of 2, 100 and 220 ms.

Not built: a choice for each message, with the peer staying on its dead paths. Every payment would then pay the third of a second, and promise 4 has a flow leave.
