# GR-2: The bulk of many members did not yield

- **Found by** an independent model tester.
- **Showed as** 80% of one member's payments `not_sent`, while 99 others sent bulk to an application that finishes 50 a second.
- **Cause.** Each member's first bulk message took its turn like a payment, so that none starved. So 99 of them came before any member's second payment, and filled the application's own queue, which sorts nothing.
- **Fix.** Bulk is guarded from starving for all members together: only while none is open. Other bulk waits for all payments, and is paced as if it had only twice the time of one request and 100 ms. So it keeps that queue short.
- **Tests.** `the_bulk_of_ten_times_the_members_takes_no_more_turns_from_payments` has the order of turns. Only [the tester's case](../../tests/system/gateway_load/test_bulk_of_many_members_yields_to_a_payment.py) shows the short queue. It starts 101 gateways, so it runs with `--full`.
- **Cost.** By reading, syncs of over 200 ms slow bulk down, since a slot is held through one. Bulk that finds no turn within a second is offered again, so its body crosses the network again. While one member's bulk hangs and payments never stop waiting, others' bulk waits too.

| The tester's case, on a busy machine | Payments acknowledged | Median | Bulk booked |
| --- | --- | --- | --- |
| Before | 25 of 119 | 4.5 s | 831, in a longer run |
| After | 119 of 119 | 0.6 s | 521 |

The tester suggested that bulk begin only while the application shows no queue. That was not built: a sign of a queue counts for ten answers' time, in which the workers would be idle.
