# CLI-9: A lost credit stalled a connection for ever

- **Found by** an independent model tester.
- **Showed as** downloads that stayed open with no further byte, after an outage of 37 s.
- **Cause.** A credit was given up after 35 s of failed pings, and the watch that should have noticed had its own 35 s,
  which began up to 5 s later.
- **Fix.** No frame is given up. Each is sent until it is acknowledged or its connection ends, and there is one judge of
  that (CLI-5).
- **Test.** `tests/system/tunnel/test_lost_credit_stalls_no_connection.py`.
