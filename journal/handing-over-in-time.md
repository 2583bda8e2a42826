# Handing over only what can be answered in time

## The problem

The gateway kept up to 256 POSTs of a member open, and handed each over until just before its deadline. An application with few workers queues them, so every answer came late, and every
outcome was unknown although it was booked ([GW-91](bugs/gw-91-overloaded-application.md)). Late answers now count, but a payment that is booked a minute late is no good either.

The gateway cannot see the application's workers. One with a single worker and one with a thousand answer a lone request alike.

## What is known from an answer

An answer that took T, with N open at its start, shows that each open request costs at most T / N. Handing over only what fits half of the time at that cost is safe for any server
that works in order. With S for one request and 4.4 s left, the bound grows by 2.2 s / S with each answer's time: a hundredfold at 20 ms, and not at all past 2.2 s.
So a slow application needs trust, and all the trouble was in that.

## Options

`settle/trials/load.rs` runs both real machines before simulated workers, with timeouts of 5 s. Each cell is **in time / late / not sent / unknown**. "Late" is acknowledged within the 2 s that a request waits on.

| Workers × time, and load | A fixed share | First design | Safe bound alone | Chosen |
| --- | --- | --- | --- | --- |
| 4 × 100 ms, 60/s | 581 / 239 / 236 / 744 | 982 / 472 / 346 / 0 | 1,336 / 0 / 464 / 0 | 1,336 / 0 / 464 / 0 |
| 4 × 5 or 480 ms, 60/s | 703 / 467 / 178 / 452 | 961 / 342 / 497 / 0 | 1,264 / 11 / 525 / 0 | 1,264 / 11 / 525 / 0 |
| 1 × 100 ms, a first burst of 200 | 49 / 20 / 0 / 131 | | 47 / 0 / 153 / 0 | 47 / 0 / 153 / 0 |
| 4 × 1 s, 8/s | 0 / 0 / 213 / 587 | | 403 / 0 / 397 / 0 | 404 / 2 / 394 / 0 |
| 1 × 3 s, 2/s | 0 / 0 / 293 / 307 | 38 / 35 / 499 / 28 | 93 / 6 / 501 / 0 | 80 / 9 / 502 / 9 |
| 1,000 × 500 ms, 800/s | 6,307 / 5 / 1,688 / 0 | 5,743 / 0 / 2,257 / 0 | 5,685 / 0 / 2,315 / 0 | 6,143 / 8 / 1,849 / 0 |
| 1,000 × 1 s, 50/s from cold | 1,000 / 0 / 0 / 0 | | 900 / 0 / 100 / 0 | 1,000 / 0 / 0 / 0 |
| 1,000 × 2 s, 12 s after a stall | 500 / 0 / 0 / 0 | | 11 / 0 / 489 / 0 | 500 / 0 / 0 / 0 |
| A member's 0.5/s beside a flood with timeouts of 60 s | 2 / 2 / 0 / 16 | 2 / 0 / 17 / 1 | 20 / 0 / 0 / 0 | 20 / 0 / 0 / 0 |
| A member's 5/s beside payments that hang for 50 s | 400 / 0 / 0 / 0 | 251 / 0 / 149 / 0 | 400 / 0 / 0 / 0 | 400 / 0 / 0 / 0 |

The fixed share here also declines after a wait of 1 s, which 0.3 did not. "Safe bound alone" is the chosen design without `is_trusted`. Without a member's own last answer, the last row is 251 / 0 / 149 / 0 again.

**The first design** (52e4c34e) let every application have half as much again as its quickest recent answer vouched for. It passed the scripts for GW-91, and was wrong twice. A standing queue slows the quickest answer too, so
the allowance fed on itself until answers were late. And it refused what 0.3 had delivered: on real processes, 127 of a burst of 200 to an application with many workers that takes 1 s (GW-93). The time with no queue now comes only from
requests that had the application to themselves.

**The chosen design** keeps the safe bound for quick applications, and trusts slow ones until they show a queue or are late. Each step, by itself:

| Step | Gain |
| --- | --- |
| After lateness, trust only half as much again as answers vouch for | 4 × 1 s: 73 late, then 2. Vouching with the whole time left still gave 54 |
| Judge "too slow for this message" by the quickest recent answer, not the median | After a stall, 52 of 500 in time, then all. The median took five lone requests to forget it. Made together with the row above |
| Wait twice the expected time before a request goes regardless | 1 × 3 s: 38 late or unknown, then 18. Made together with the rows above |

An independent model tester then found two more faults on real processes:

- **One in ten answers took 8 s, and after a lull 8 of 1,000 payments were taken.** The slow answers end last, so they were all that the gateway remembered. The quickest answer now comes from the requests that *began* last: 177 refused
  of 2,000 in the simulation, then none. Taking the medians from those too was tried, and is wrong the other way, since under load they are the ones that skip the queue. With a fifth of 80/s doing so, it left 850 unknown.
  That test showed that the median of the last nine answers had the same fault (291 unknown): a run of instant answers opened the window. The cost of an open request is now a ratio of two sums that fade over a whole window (none unknown).
  With it the table's second row is 1,342 / 0 / 458 / 0, and its fifth 76 / 13 / 501 / 10; the others are within 1.
- **68 booked payments stayed unknown for good,** since a batch of 200 was trusted to 2 workers of 1 s, and the gateway hung up 60 s after the deadline. It now waits while the queue before a request moves.
  Trusting no more than one worker would drain in 60 s was not built: it would refuse all but 20 of a batch to an application with many workers of 3 s.

## What is in the queue, and when to trust

Two faults were left: a slow application was handed a whole first batch ([GW-97](bugs/gw-97-98-misjudged-pace.md)), and slow payments among quick ones were taken for a queue (GW-98). The order of answers tells both.
A request that three later ones have overtaken for each that is open stands in no queue, and no longer counts. One that nothing has overtaken, and that is overdue, shows a queue before any late answer does.
That is of use only if the batch waits for it, so trust became the last resort: 10 at first, then three times the workers shown, and everything only once it can wait no longer.

| Workers × time, and load | Before | Now |
| --- | --- | --- |
| 2 × 1 s, a batch of 100 | 8 / 4 / 0 / 88 | 8 / 4 / 88 / 0 |
| 10 × 1 s, a batch of 250 | 40 / 20 / 0 / 190 | 40 / 16 / 194 / 0 |
| 4 × 0.5 to 1.5 s, the same | 17 / 7 / 0 / 226 | 18 / 2 / 230 / 0 |
| 4 × 3 s, the same with timeouts of 30 s | 36 / 4 / 0 / 210 | 36 / 3 / 211 / 0 |
| 4 × 1 s, 50/s from cold | 20 / 8 / 800 / 172 | 96 / 1 / 903 / 0 |
| 30 × 1 s, a batch of 250 | 120 / 60 / 0 / 70 | **100 / 60 / 0 / 90** |
| 4 × 2 s, the same | 8 / 4 / 0 / 238 | **8 / 4 / 0 / 238** |
| 1,000 × 1, 2, or 1 to 3 s, the same | 250 / 0 / 0 / 0 | 250 / 0 / 0 / 0 |
| 1,000 × 4 s, the same from cold | 250 / 0 / 0 / 0 | **10 / 240 / 0 / 0** |
| 1,000, a tenth takes 3 s, 100/s with timeouts of 1 s | 1,879 / 0 / 910 / 211 | 2,726 / 0 / 0 / 274 |
| The same with 8 s | 808 / 0 / 2,100 / 92 | 2,689 / 0 / 0 / 311 |
| A fifth takes 3 s | 617 / 0 / 2,223 / 160 | 2,438 / 0 / 0 / 562 |
| A third does | 265 / 0 / 2,591 / 144 | **245 / 0 / 2,622 / 133** |
| 8 workers, a tenth takes 3 s, 100/s | 972 / 162 / 1,825 / 41 | 1,083 / 172 / 1,718 / 27 |
| 1 × 100 ms, which four fifths of 100/s skip | 2,190 / 41 / 389 / 380 | 2,538 / 42 / 0 / 420 |

The unknown ones among many workers are the slow payments themselves. What failed on the way:

- With no memory of a queue, 4 × 0.6 s drained its trial, looked idle, and got the rest: 206 unknown.
- Serving offers in the order of their tries, so that one which comes again keeps its place, gave overloaded applications only payments with little time left: 4 × 1 s fell to 155 in time.
- Taking any overtaken request's age for its service time gave 10 × 1 s all again, since jitter reorders a queue's answers.

## What a request takes by itself

Counting overtakers has a cliff: with three needed for each open request, an application whose third is slow looked like a queue that the others skip. Two would only move the cliff.
What tells them apart is that slow payments take as long with nothing ahead of them. A request has a worker once none is ahead of it, or once a later one has had one, so the order of
answers gives the longest that any has taken by itself. Only longer times show a queue. That one figure replaced the count of overtakers, the ceiling after lateness, and the separate rule for a late application.

These figures are from `slots.rs` alone before simulated workers, as the mean of 40 seeds. One seed had hidden much: the old rule left 90 unknown in the sixth row, where its test saw none.

| Workers × time, and load | Before | Now |
| --- | --- | --- |
| Many workers, a third takes 3 s, 100/s with timeouts of 1 s | 537 / 0 / 2,200 / 263 | 2,010 / 0 / 0 / 990 |
| A third takes 2 to 8 s | 836 / 67 / 1,748 / 350 | 2,010 / 163 / 1 / 828 |
| Half take 3 s | 209 / 0 / 2,585 / 207 | 1,498 / 0 / 0 / 1,502 |
| Two thirds do | 133 / 0 / 2,605 / 263 | 892 / 0 / 302 / 1,806 |
| 4 × 2 s, a batch of 250 | 7 / 4 / 0 / 239 | 7 / 4 / 231 / 8 |
| 4 × 0.5 to 1.5 s, the same | 17 / 5 / 139 / 90 | 15 / 1 / 234 / 0 |
| 30 × 1 s, the same | 126 / 55 / 38 / 32 | 113 / 2 / 135 / 0 |
| 30 × 1 s, 60/s | 810 / 119 / 872 / 0 | 977 / 0 / 823 / 0 |
| 1 × 3 s, 2/s | 81 / 11 / 500 / 8 | 99 / 1 / 500 / 0 |
| 4 × 100 ms, which half of 130/s skip | 2,302 / 405 / 1,158 / 36 | 2,674 / 0 / 1,226 / 0 |
| 1 × 100 ms, which four fifths of 100/s skip | 2,408 / 41 / 115 / 437 | 1,673 / 0 / 1,327 / 0 |
| Many × 500 ms, 800/s | 5,857 / 0 / 2,143 / 0 | 5,954 / 0 / 2,046 / 0 |
| Many × 1 to 3 s, 50/s from cold | 986 / 4 / 11 / 0 | 999 / 1 / 0 / 0 |
| No better: 4 × 1.5 to 2.5 s, a batch of 250 | 7 / 4 / 0 / 239 | 7 / 4 / 0 / 239 |
| No better: 16 × 2 s, the same | 25 / 16 / 0 / 209 | 25 / 16 / 0 / 209 |
| No better: 4 × 2 s, the same from cold | 8 / 4 / 0 / 238 | 8 / 4 / 0 / 238 |
| **Worse:** 8 × 0.3 to 4 s, 30/s | 465 / 34 / 1,282 / 20 | 381 / 46 / 1,294 / 79 |
| **Worse:** 8 workers, a tenth takes 3 s, 100/s with timeouts of 1 s | 368 / 265 / 2,079 / 289 | 262 / 194 / 2,144 / 400 |
| **Worse:** 8 × 100 ms, one in 100 takes 6 s, 100/s | 3,167 / 32 / 2,767 / 35 | 3,116 / 64 / 2,777 / 44 |

The last three are overloaded applications whose times vary widely: there a queue hides behind the longest answer for a while. That is the price of the first rows.

| Step | By itself |
| --- | --- |
| Only the time at the head of the order counts as a request's own | A third at 3 s: no refusal. At 2 to 8 s, still 1,189 |
| A later answer that was no trifle vouches for all before it | 240 there. Taking the difference of two answers' times instead fed on itself: 166 unknown at 1 × 100 ms |
| It vouches for at least the quickest time | Many × 2.7 to 3.3 s: 34 refused, then none. Made together with refusing at once what has less time than that |
| While there is a queue, each answer counts by its time | Four fifths skip: 386 unknown, then none |
| Times across a silence say nothing of the workers | After a stall, 2 s with many workers: 252 refused, then none. Made together with leaving them out of the share that is late |
| The spare time is reckoned from the quickest answer since one was alone | With the quickest of late, a queue raised its own allowance again: 732 late in the last row, then 74 |
| One slow answer shows no queue; the mean must too | A batch for many × 0.5 to 3 s: 13 refused, then none |

## What it costs

- The first batch to a slow application with many workers takes up to four of its answers' times, where it took one.
- One that has shown no queue by a batch's last chance is still given a member's whole share once: its slowest answers take half of the timeout, or its first ones three tenths, it hangs from its start, or has passed each trial so far. Those payments are unknown until it answers.
  Refusing them would refuse an application with many workers, which looks the same until then.
- A burst to an application that has never answered waits up to a quarter of its time for its first answers.
- An offer that is declined for lack of time comes again, so overload costs the network each message about four times.

On real processes, 800 a second to a 500 ms application for 60 s gave 505 booked a second and none unknown while a slow application was trusted at once,
and 494 with trials of three times (475 on an overloaded machine, which misses 480). Trials may now also fill 2.5 s, which is a round fewer at 500 ms. A member's 256 slots allow 512.
With the present rule it was 496, against 494 just before it (one run each). The last half second is never booked within the 60, so 507 is the most that the test can show.

## Counting answers in place of trust

All of the above inferred workers, and trusted the application when time ran out. That gave GW-91, 93, 97 and 98, and the test of GW-97 still failed 2 runs of 24, with 86 of 100 unknown.
By reading, one request that overtook nine others passed for ten workers. **The rules of trials and of the last chance are deleted, and so is the estimate of workers.** The sections above are their history.

The rule now is a count: no more open than the application has just finished in the time that is left, but for the first ten. An answer vouches for four at most, however quick. What a request takes by itself is kept,
but only to show a queue, and a queue only lowers the count.

| Tried | Result |
| --- | --- |
| A proof by rounds: N were open, and all were answered within T | Not built. One slow payment in a hundred spoils every round, and the window decays to ten |
| Count the answers of the last mean answer's time | After a lull the slow ones had ended last, so the span was too long: 159 of 3,000 refused where a third is slow |
| Spread each answer over its own time | 123. And one worker of 3 s got two at once, since an answer still counted when the next came: 30 late or unknown of 100 |
| An answer stops counting a tenth early; spans of 1.25 s at least | That worker passes. 71 refused: the first ten filled with slow ones before the count reached ten |
| Overtaken requests leave the first ten to others | 46 |
| That, with spans of a quarter of the time left | None, but only on the one seed of the test: 10 of 12 others refused some. I had repeated the mistake of the last section |
| Answers vouch for overtaken requests as if 5 s were left | None in 24 seeds. Kept. Three of those seeds miss another trial, by 9 or 11 unknown of 2,400 where a fifth skip the queue, or by refusals |

| Workers × time, and load (in time / late / not sent / unknown) | Before | Now |
| --- | --- | --- |
| 4 × 3 s, a batch of 250 | The whole batch was handed over | 5 unknown at most |
| 2 to 30 workers × 0.5 to 2.5 s or hanging, the same, 25 cases | Up to 239 unknown | 10 at most |
| Many × 1 s, 50/s from cold, or a batch of 200 | All in time | All in time |
| **Worse:** many × 3 s, 50/s from cold, the first 40 s | All in time | About half refused, and none after that |
| **Worse:** many × 1 to 3 s, the first 10 s | All in time | About a third refused, and none after that |

The last two are the price, and cannot be avoided: until its first answers such an application looks like one with four workers, and a payment with 5 s cannot wait for those. With timeouts of 15 s none is refused.
Three tests demanded that trust, and now give a timeout of five answers' time: `and_while_one_shows_that_it_has_workers`, `a_slow_one_with_workers_to_spare_gets_all_from_the_start` and `test_slow_application_with_many_workers_gets_all.py`.

## An answer stopped counting before its successor came

`test_application_that_takes_4_s_shows_its_workers` failed in about one run of 30. An answer stopped counting a tenth of its time early, so a steady application of 4 s was credited with 36 of its 40 workers.
A fresh message, with 5 s, made up for that. One that had waited did not, so a line that had once formed could stand for good. Growth was an eighth for each round, where the count allows a quarter.

The tenth is there for a worker whose next answer comes early. That request began after the answer, so **an answer now counts for its whole time until a request that began after it has been answered.**

| 40 runs at once on real processes, with the logs in memory | Of the last 100, acknowledged | The last refusal, of a payment from before |
| --- | --- | --- |
| Before | 89, 89, 93, 94, 96, 96, 97, 99, and 32 times 100 | 36 to 60 s |
| Now | 40 times 100 | 28 to 40 s |

Two guesses were wrong. The split by key was suspected, since the test had not failed before it in 54 runs; but the rule fails with no sides at all, in `each_answer_makes_room_for_a_message_that_has_only_as_long`.
And letting the newest message pass a line whose head no longer fits ([patch](patches/newest-passes-the-line.patch)) only moved the refusals. In the simulation, all was taken from:

| Many × 4 s | Before | The newest passes | The whole time counts | Both |
| --- | --- | --- | --- | --- |
| 10 a second, 5 seeds | 32 to 36 s | 44 to 48 s | 28 s | 28 s |
| 40 a second, 2 seeds | 72 to 80 s | Not in 90 s | 64 s | 56 s |
