# STO-82: Down segments, and at once the last up segment, met at a dead peering link

- **Found by** an independent model tester of the fix for [STO-78](sto-75-78-answers-around-a-signers-pause.md). 0.2 has it too.
- **Showed as** two gRPC answers of one replica, 0.2 s apart, that both listed the link. It takes a dead signer, and a cut of the last clean up segment.
- **Cause.** The 4 s before an up segment is served as it is ran while a clean one was served in its place, and with it the down segments that meet it.
- **Fix.** They count only while no other segment is left.
- **Cost.** A stock client is told busy for 4 s after that cut.
- **Test.** `the_last_segment_waits_although_it_was_long_left_out_beside_a_clean_one`, which failed without the fix.
- **Replaced** by the second fix of [STO-78](sto-75-78-answers-around-a-signers-pause.md): such a segment is now withheld.
