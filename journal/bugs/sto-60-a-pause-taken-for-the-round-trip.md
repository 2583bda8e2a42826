# STO-60: After a core's long pause, its neighbours got no beacons for 8 to 16 s more

- **Found by** an independent model tester. Release 0.2 has it too.
- **Showed as** payments that passed again only 9 s after the return of a core's replica that had been stopped for 26 s, across an expiry. After a restart it took 1.4 s.
- **Cause.** The replica acknowledged the packets that had waited in its socket, and QUIC took their age for the round trip. If the socket had overflowed, no later
  packet corrected that. Pacing, loss detection and the dialler's patience all scale with the estimate.
- **Fix.** A sample of 2 s or more is a stall: the connection forgets its estimate and its congestion window, and pings (`mesh/connection.rs`). Both ends do so.
- **Not chosen.** Hanging up after a long wait. On a starved machine that adds handshakes when there is least time for them.
- **Cost.** Round trips that did take 2 s or more were never learnt. That was [P-88](p-88-late-packet-bans-a-route.md).
- **Test.** `a_long_pause_with_a_full_socket_does_not_slow_the_connection_afterwards`, which failed without the fix. `tests/system/replicas/test_payments_resume_after_a_cores_long_pause.py` took 0.9 to 1.3 s, three times.
