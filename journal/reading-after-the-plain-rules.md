# A second reading, from the rollback rules to signatures

A tester who wrote none of the code read 7ac72b3e..a3610eef and the landings after it, guessed where two features meet, and ran that. The tester is a model, as the authors are.
All runs had two cores of a busy machine. "Trials" are the simulations in the crates' tests; the rest ran on real processes.

## Found in 7ac72b3e..a3610eef

| Find | Shown by | Now |
| --- | --- | --- |
| **A false `not_sent`:** after a rollback, a round stepped past a lost void | Trials only | [Fixed](bugs/rb-6-a-round-passed-a-lost-void.md). What is left for resent messages is pinned |
| Rounds pass another gateway's void | Trials | [Narrowed](bugs/rb-5-rounds-pass-another-gateways-void.md), and pinned by a directed test |
| A damaged `owner` file changes the gateway's address without a word | Real processes | [Pinned](bugs/ow-1-damaged-owner.md). No outcome is false |
| The examples gave up on an answer that was `undelivered` | 26 of 33 runs failed, four at a time | [Fixed](bugs/ex-13-payer-gave-up-on-an-answer.md): 0 of 16 |
| `Record::take_back` lowers the score of losses whether or not the late packet is still in it | Reading | Reported |

RB-4's outcome is true. DN-1 to DN-3 are a refusal and two alarms, and touch no outcome; that rests on reading.
Two readers of old stored data have [real fixtures](upgrades.md) now, and each test fails with its rule taken out.

00881cf9 held after a rollback: old numbers and positions are refused, and a DELETE is answered truly, with `to` or without.
By reading only, a later offer that is returned clears the receiver's mark that a key was handed over. It would take two rollbacks to matter.

Three fresh seeds fail on a3610eef as well. In 3001783 the judge is too strict, since a chain's head was acknowledged through the twin gateway. 3005214 looks alike, and was not traced. 3001073 is the known stall at a receiver that has forgotten.
Of 6,000 further outbox seeds, three failed with those two messages before 03b1edb6, and two after it. They were not traced.

## Found in later landings

| Commit | Find | Now |
| --- | --- | --- |
| 52de75d1 | An application that books and then answers 301 is handed the payment 11 times, and the payer hears `not_sent` | By design, and in the changelog |
| 52de75d1 | A 502 was learnt as the healthy answer to a probe, which cost 6 outcomes in place of 1 | Fixed by its author |
| 75f40b95 | A signed stored message that an unsigned repeat prolongs is delivered unsigned, against the manual. A signed POST that joins an unsigned try gets 200 | Fixed in 1e88a6e3, and run again |
| 75f40b95 | 60 signed stored messages to a receiver on 0.4 stay stored, and hold up an unsigned one for over 30 s | The hold-up is fixed there too, and the changelog says that they stay |
| d107bf7e | One peer's queue restrains the host's failover to every peer. With that state forced on, which is the worst case, 41 of 600 trials broke a bound, against 2 unforced and 1 before. In 15, a lossy link was left after 1.1 to 9.7 s | Narrowed in 70c72d52. Of 660 trials, 29 then broke forced, and 2 unforced (Grey, seeds 880001 and 880031). In 5 forced ones a lossy link was used 1.2 to 22.5 s after a loss |
| 007c6d1b | A virtual machine's stop can be hidden from a lease's clock, and a test's bound had been loosened | Both mended before it landed |
| b9f77cd1 | By reading: the parsers' new refusals also apply to root configurations and certificates that are already stored | Reported |

## What held

| What | Run |
| --- | --- |
| Handing over to an application that closes connections | 2,500 payments: 2,441 acknowledged, 59 unknown, none doubled or false |
| Outcomes while disks go back | No rule broken in 115,954 requests on 6f39ee16, nor in one more run on 0bef3035 |
| Upgrades, on c2dff5c5 | 17 tests passed, and one failed as expected |
| The replicas' leases | 300 trials with late heartbeats, one-way cuts, and disks that stick or go back: no save missed in 624,000 checks. The trials caught only 2 of 3 planted faults |
| Silent cuts, with paused replicas and few lookups | In 25 cuts no dead link was served after 5 s |
| Groups of gateways, 57f960ad..cff7cd95 | 1,500 fresh trials and 2,000 storms. The lone gateway fails the same seeds of 3,000 as before |
| Many applications, 07363d2c | Chains across clients, payers on 0.4, and a named key's URL |
| The link meter, 7e0bf6bc | No false alarm from reloads, pauses, reordering or duplicates. A loss of 5% was named in 7 to 10 s, and in 10 to 13 s after 8c1dc252. Beside 6% of duplicates, only one direction was named in 45 s |

Only read, with nothing found: the hosts' prefetch and chores, growing batches, counting routers, the sweep of `what-if`, and the leases beside a replica of 0.4.
**Nobody else has read the fix of RB-6.**
