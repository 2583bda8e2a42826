# What wakes an idle replica

## The problem

An idle full-size lab took 4.4 to 6.9 cores against a target of 3. A replica's wake-up costs about
90 µs whatever it does, and each packet between members wakes several routers too.

| What woke it | Now |
| --- | --- |
| A QUIC keepalive every 8 s on each of 7,200 connections | None is needed: the round below shows a dead far end |
| Four comparisons with each neighbour, each on a timer of its own | One round every 25 s, in one packet; sooner if segments are short-lived |
| QUIC's timer for delayed acknowledgements | Acknowledged at once, after the replica has had its chance to reply |
| Heartbeats every 0.5 and 1.5 s | The speaker's on the routers' 855 ms tick; the others answer every second one |
| The runtime's timer wheel, moving far timers closer or finding them put off | One `timerfd` |
| The UDP socket becoming writable after each send | Watched for reading alone |

We had not suspected the last two. `strace` on one standby showed nearly as many waits ending with nothing
to do as ending with a heartbeat.

## Figures

Three labs of 105 members side by side on eight cores, sampled three times for 6 s.

| | Wake-ups a second, per replica | All replicas, cores | All routers, cores |
| --- | --- | --- | --- |
| 07ee752 | 13, 12, 13 | 0.37, 0.32, 0.36 | 0.31, 0.32, 0.34 |
| Rounds, acknowledgements, heartbeats (cf552bf) | 8, 8, 7 | 0.24, 0.20, 0.18 | 0.26, 0.27, 0.25 |
| Also the timer and the socket (c72f52b) | 6, 5, 5 | 0.22, 0.17, 0.16 | 0.26, 0.26, 0.25 |

The wheel's wake-ups were cheap ones, so they saved less than their number promised. The rest of the
way to the target is in [the cost of freshness](cost-of-freshness.md).

## What it costs

- A paused speaker is replaced after 1.5 s and not 1.1. Its last heartbeat now leaves with its last
  report, so the reports are no older for it.
- A dialler that has nothing to send finds a dead far end within 25 s and not 8. If that was the
  neighbour's speaker, the new one calls, and a call makes us check our own connection at once.
