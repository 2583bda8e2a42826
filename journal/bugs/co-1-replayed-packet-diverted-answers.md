# CO-1: One replayed packet drew answers across a forbidden network

- **Found by** an independent model tester.
- **Showed as** 50 of 50 short answers on a carrier that repeated one old packet.
- **Cause.** Every genuine packet turned the session's way back to its own path.
- **Fix.** A packet is old once it, or a later one, came 1 to 3 s ago. It is answered on its own path, and the session then turns back.
- **Not chosen.** Following only the highest number. Copies on two paths overtake each other all the time, and failover was tuned with the way back following them. Dropping old packets would starve a line with a long queue.
- **Left.** A replay still works for those 1 to 3 s. An old packet can also fetch its own call's reply, while that is kept, and bare verdicts.
- **Failover.** `small/heavy-flow` broke its 1 s in 2 of 4 runs on a machine with a load of about 80 on 32 cores, where an earlier build held 3 of 3. The one that was read was overloaded before its cut. At loads under 30, both held 6 of 6, alternately and with like delays. Whether this change makes an overloaded host worse is not known.
- **Test.** `a_packet_may_be_overtaken_but_not_repeated_for_long`, and `tests/system/failover/test_replayed_packet_diverts_no_answer.py`.
