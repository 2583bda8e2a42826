# Sharing out the blame for lost packets

[failover.md](failover.md) gave each link a chance of being faulty, and updated it by Bayes' rule at every
loss and every answer. [several-failures.md](several-failures.md) patched that five times. This replaces it.

## The problem, and how we knew

A test with two hostile links failed in half its runs: flows went back to a link with 30% loss 1.3 to 1.9 s
after they had left it. We had guessed at causes and tuned for them, without effect. Printing every chance
at every loss showed three faults of the design, in ten minutes:

- **Answers come before losses.** An answer counts after one round trip, a loss after two timeouts more. Three
  rounds of probes had put 36 successes to a lossy link's credit before the first of its 24 losses was counted.
- **A lossy path cleared its own links,** since it passes most packets.
- **Blame stuck.** Once a sound part was convicted it explained every further loss, and its blame was not handed
  on when it was cleared. In the simulator a dead link stood at 0.07 after 77 losses and no answer.

The simulator had missed all this, because its two senders had idle routers and at most two faults. So the first step
was a harder trial, `Tangle` (0f75097): 6 to 10 members that all send, two or three hostile links within a second,
routers that batch for up to 30 ms, links that lose whole bundles, and the lab's strict rule for what counts as a loss.
It broke the old design in one run of nine, often with two plain cuts: messages took up to 3.6 s, or were refused.

## Options

Runs of 1,000 that broke a promise, on seeds 0 to 999 (or the rate over 2,000 or 3,000). Each row includes those above.

| Design | Commit | Stayed on a link | Late | Refused or unknown |
| --- | --- | --- | --- | --- |
| A running chance per link | 0f75097 | 71 | 21 | 15 |
| No credit from a path that has just lost; paths ranked by the faults that they would need | 2c818dc | 32 | 18 | 13 |
| **Cases, judged afresh at each change** | | 7 | 4 | 21 |
| Clear paths are spared the host's throttle | 58884db | 7 | 1 | 11 |
| Single probes; the throttle spares all paths without a 150 ms queue or a likely fault | 2d0df57 | 5 | 1 | 0 |
| One late receipt sends no flow back | a84bd1a | 3 | 1.3 | 0.3 |

We tuned on those seeds. On seeds 10,000 to 11,999, which we had not seen, 224 runs broke at 0f75097 and 10 at
51e7751. On 20,000 to 22,999, 25 broke at 82a687b. The three older trials broke in none of 5,000 runs each, and
their worst delays did not move. The test passed 12 runs of 12, where it had failed 6 of 8, on a machine with other work.

Two designs were worked out on paper only. Belief propagation swings from one link to the other when two always lie on
the same paths. A search over sets of faulty links is exact, but a dead machine is a dozen faults at once.

## The choice

- **A path that loses a packet opens a case against its parts.** Answers on other paths count for a part; 48 clear it.
  Each case is shared among its parts by the fourth power of how many cases they fit, discounted by their credits.
  There is no state but the cases, so order does not matter, and blame moves on when a part is cleared.
- **A path's own losses outrank all inference.** It is avoided until 32 packets in a row have passed.
- **Resends need no verdict.** A path is the likelier, the fewer faults it takes to explain the route's losses if that
  path is sound. This works before the peer has answered at all, when nothing may be blamed yet.
- **Probes go singly, 8 ms apart.** A real link loses datagrams, and twelve probes in one bundle are one trial: five
  lucky bundles cleared a link. The lab drops packet by packet, so it would never have shown this.
- **The throttle spares clear paths.** A peer behind an unavoidable bad link looks like overload, and its host then
  refused payments to everybody else. Nobody had reported that; the new trial found it.

## The throttle leaked

Sparing clear paths passed every simulated overload, and broke the real one. 24 members on two cores, with 20,000
messages a second raised to 320,000 for 7 s; the variants ran side by side, on a machine with other work:

| A path is spared | Commit | Median delay, ms | Outcome unknown |
| --- | --- | --- | --- |
| Never | 90dda6e | 256, 287 | 0 |
| If its last answer was prompt | 2d0df57 | 2,228, 2,523 | 119,563; 130,177 |
| If its route's last answer was | | 1,737, 1,868 | 70,122; 120,661 |
| If its route had no late answer for 2 s | | 1,000, 1,196 | 0; 3,757 |
| **And at most three routes had one** | d708109 | 291, 315, 393 | 0 |

A flow has 50 paths, so it always found one with no late answer yet. And a starved machine still gives some prompt
answers. The simulator has slow links but no slow hosts, so it could show neither.

## Amid scattered loss

One loss then says nothing, and cases are the wrong tool. We first gave them a weight and a share for chance. Flows
then stayed on a link with 25% or 50% loss for over a second in 14 runs of 16. A running log-likelihood per link (CUSUM)
took its place (51e7751): 60 to 760 ms in the same test, with the fault a second later.

That was not the end of the bad day's weak spot, the lossy link that follows a paused router. At a quarter of full size,
all 64 hosts took the network for noisy during 2.5 s after the router came back, with no packet lost. Notices counted
as noise, and a returning router and its neighbours send a burst of them. A flow that lost one packet just then raised no
doubt, and used the link again 3.2 s later. Notices now make a host slower to resend, and hide no loss (82a687b).
Amid real noise a loss is followed by eight probes, as is each of them that is lost.

## What failed

- **Letting a notice settle the open cases.** One answered probe refutes a notice, so a hostile link could clear itself by
  sending one. We saw this on reading the code again; no trial had.
- **Saving probes on parts that are all but cleared,** with a larger budget: 13 runs of 2,000 broke, against 12.
- **Spare copies over such parts:** 16, against 13.
- **Untried paths first after two silent rounds:** 20 runs of 3,000, against 25, but a message of a fixed test took 1,013 ms.

These three were local patches.

## What is left

[several-failures.md](several-failures.md#searching-every-path) takes this further. At 82a687b about one run in 150 broke, three quarters of them with 30 ms waits in every router, where a round of resends takes
a third of the second. In those that we read:

- A receipt was merely late, on a link that is hostile but had lost none of this host's packets. The lab counts the resend
  as a loss there, and the flow has no reason to leave.
- The only sound path shared links with two bad ones, and was found in the fourth round.
- Patience is the host's. A delaying link that some flows cannot avoid makes the others wait up to 550 ms longer.
