# MSG-90: Large messages that waited were copied ten times a second

- **Found by** an independent model tester.
- **Showed as** payments to a healthy peer that took 42 ms (194 at most), while 220 files of 1 MiB waited for a dead one. The host's thread was 96% busy.
- **Cause.** A send that finds no room is submitted again every 100 ms, and each submission joined label and body in a new buffer.
- **Fix.** They are never joined: each packet takes its part of both. The same script then gave 4 ms (12 at most) and 6%, one run each on a loaded machine.
- **Not chosen.** Asking for room before copying. A message that was admitted can still end as busy and come again, and the first copy of 16 MiB would stay.
- **Cost.** 32 bytes more for each unsettled message.
- **Test.** `a_message_shares_its_body_with_its_sender`, which failed without the fix; `tests/system/gateway_load/test_waiting_files_do_not_slow_other_payments.py`.
