# WS-3: One large payment sent others across what their receiver forbids (open in part)

- **Found by** a model tester, in trying the fix of PAY-9.
- **Showed as** 139 of 600 payments astray, after one of 2 MB in each 10 s on a line of 10 Mbit/s.
- **Cause.** The sender took the queue, the losses and the late answers that its own bulk had caused for a failure of the shared path.
- **Fix.** A path's record says until when its own bulk may fill it: as long as that takes at 100 kB/s, and a second at most. Delay and loss in that time do not end the steering, and a silence counts from the latest answer.
- **A regression (XE-2),** found by a model tester. At first bulk excused every loss, so payments of 200 kB never left a path that lost a third: their resends renewed the excuse. Now it excuses
  only its first burst, and losses behind a queue that is reported or adds 30 ms. Those stay out of the path's debt. `bulk_holds_no_peer_on_a_lossy_path_that_has_no_queue` fails if every loss is excused.
- **Cost.** A shared path that has both such a queue and a hostile loss is not left while the bulk lasts.
- **What failed.** Keeping losses at reported queues out of the debt changed nothing, since there were three triggers. A flag for the whole host would have let bulk to one peer hold all others on bad paths.
  Counting every silence from the latest answer made a message on a slow hostile line take 1,093 ms.
- **Tests.** `a_line_that_the_senders_own_bulk_fills_is_no_reason_to_leave_it` had 135 to 337 strays on five kinds of line.
- **Left.** On real processes 5 or 6 of 600 payments strayed in 4 runs of 24, each time 2.5 to 3 s after the first large one began. In the one trace, about 20 packets went overdue
  within 21 ms, after 1.4 s with none, and the shared path was left 155 ms later. Which rule left it is not known. `test_large_payment_sends_none_astray` is expected to fail now and then.
