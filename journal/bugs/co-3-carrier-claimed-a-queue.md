# CO-3, WS-5: A lossy carrier that claimed a queue was never left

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
- **Fix.** A report keeps blame off a link, but makes no losing path a home. From its first such loss a path costs 0.5 s, until it has answered 31 packets in a row.
  That price is left out where the current path has no room, so a full line is never barred and still takes what its limit allows.
- **Cost.** Payments a second for each Mbit/s of two simulated lines, which have room for about 85. Each is the mean of 12 offered rates, from 60 to 160:

  | Mbit/s | 1 | 2 | 3 | 5 |
  | --- | --- | --- | --- | --- |
  | Before | 42 | 70 | 73 | 75 |
  | After | 29 | 68 | 73 | 75 |

  At 1 Mbit/s nine of the 12 rates collapsed already (WS-6), and all did with this change alone.
- **Wrong guesses.** That a limit ends the losses of a real queue: on a thin line it swings (EP-4). That the simulator could not show this: it needed only thinner lines.
  That a flow far under its limit needs no excuse: a limit is set from the flow's own rate, so none is far under it.
- **What was left of it.** One stall of the receiver made the sound path failing, at a cost of 1.1 or more, and the liar still cost 0.5. So a resend, its copies or the whole flow went back.
  Now a loss at a reported queue that no late ack takes back within 0.7 s makes its path a *last resort*. That is barred, and costs 10 s, as a convicted suspect does.
  It holds only while another path delivers with no such loss and the peer's own path has no limit, so full lines stay in use.

  | A last resort costs | Simulated stalls of 60 to 250 ms that sent the flow back, of 16 |
  | --- | --- |
  | Nothing more | 16 |
  | 5 s | 12. Three false timeouts convict the sound path, which then costs 6.4 |
  | 10 s | 0 |

  A stall of 400 ms still does: by stage 3 only an ack counts, and the liar is the nearer.
- **Still open.** On a loaded machine a pause of 100 ms can last longer. `test_stalls_of_the_payee_send_no_flow_back_to_a_claimed_queue` then failed in CI, and in 6 runs of 24, with 1 to 5 payments of 1,200.
  Its expected failure had been removed on the strength of the simulation, and is back.
- **Tests.** `a_carrier_that_claims_a_queue_is_left_all_the_same`, in which 16 of 24 cases failed before. In `tests/system/failover/`, `test_claiming_a_queue_holds_no_flow` and
  `test_claimed_queue_holds_no_slow_flow.py`. `test_full_line_is_not_blamed` guards against the first attempt.
