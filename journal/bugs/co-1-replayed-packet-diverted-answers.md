# CO-1: One replayed packet drew answers across a forbidden network

- **Found by** an independent model tester.
- **Showed as** 50 of 50 short answers on a carrier that repeated one old packet.
- **Cause.** Every genuine packet turned the session's way back to its own path.
- **Fix.** A packet is old once it, or a later one, came 1 to 3 s ago. It is answered on its own path, and the session then turns back.
- **Second fix.** That left a replay its 1 to 3 s, and an old packet could fetch its own call's reply for as long as that was kept. Replies now follow only recent packets that come for the first time.
  Receipts and bare verdicts, which a carrier can always draw with a packet, go as before.
- **Tried.** Having everything follow the highest number, which is less code. Four seeded failover tests broke, one with 5 seeds of 150 where 2 may.
- **Tried, and taken back (XE-3).** Having replies alone follow the highest number. A model tester showed that probes on a fast carrier which drops replies then overtook every question on the slow one,
  for 6 s: `test_probes_draw_no_reply_to_a_bad_carrier.py`.
- **Left.** A carrier that holds back the packets which it has when it is forbidden can draw replies with each, once, within those 1 to 3 s. It then looks like that slow sound path. `test_held_packets_divert_no_answer` is expected to fail.
- **Failover.** `small/heavy-flow` broke its 1 s in 2 of 4 runs on a machine with a load of about 80 on 32 cores, where an earlier build held 3 of 3. The one that was read was overloaded before its cut. At loads under 30, both held 6 of 6, alternately and with like delays. Whether this change makes an overloaded host worse is not known.
- **Test.** `a_packet_may_be_overtaken_but_not_repeated_for_long`, and both in `tests/system/failover/test_replayed_packet_diverts_no_answer.py`.
- **XE-3's test as first committed did not show the bug.** With its 190 ms it passed 3 runs of 3 on the commit before the fix. The tester's failing case had a round trip of about 130 ms.
