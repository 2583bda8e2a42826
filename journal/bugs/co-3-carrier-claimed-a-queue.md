# CO-3, WS-5, WS-6: A lossy carrier that claims a queue is never left (open)

- **Found by** independent model testers.
- **Showed as** 100 of 100 payments on a carrier that dropped half, 10 s after it began. None was lost.
- **Cause.** A loss at a reported queue blames no link, for as long as reports come.
- **Tried, and taken back.** Both attempts left the liar, and both harmed two lines of 2 Mbit/s that really were full (WS-6). That takes no liar, so it is the worse fault.

  | Rule | Acknowledged of 3,200 on the full lines | Else |
  | --- | --- | --- |
  | As it is | 1,538 to 3,164 in 21 runs | |
  | A heavy loss that has lasted 0.7 s is not excused | 1,210 to 2,041 | False alarms for sound links. A flow of 5 payments a second stayed for 8.6 s (WS-5) |
  | It blames no link, but costs its path 0.125 s until answers make up for it | 1,295 to 3,050 in 8 runs, with a mean of 2,368 against 2,512 and 2,727 | Too few runs to be sure of harm, or of none |

  The second is the commit "Put a price on losses at a reported queue".
- **A wrong guess.** I took it that a limit ends the losses of a real queue. On a thin line it does not: one burst runs up the debt, and the limit swings (EP-4). The simulator's lines are too fast to show it.
- **Next.** A flow that is far under its limit cannot have filled the queue, so its losses need no excuse.
- **Tests,** in `tests/system/failover/`. `test_claiming_a_queue_holds_no_flow` and `test_claimed_queue_holds_no_slow_flow.py` are expected to fail. `test_full_line_is_not_blamed` guards against the first attempt.
