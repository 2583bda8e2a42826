# STO-55: A stalled speaker put a dead peering link back in gRPC answers

- **Found by** an independent model tester, who tried the fix of [STO-13](sto-13-dead-peering-link.md).
- **Showed as** about a second of answers that listed the link, and were not marked partial.
- **Cause.** Only a speaker can ask the parent for a copy, and a client's last segment was served as it was after 0.8 s, before a sibling had taken over.
- **Fix.** For its last segment a client is told busy, for up to 4 s. After that the answer is partial, and STO-13's rule for down segments keeps the link out of paths.
- **Not chosen.** Keeping copies for longer: the first question after a link's death finds none.
- **Cost.** While a member above has no replica, the first lookups after 10 s without any are busy for 4 s.
- **Test.** `the_last_segment_waits_for_a_sibling_to_take_over_from_a_paused_speaker`; `tests/system/lookups/test_paused_speaker_brings_back_no_dead_peering_link.py`, which also sees the busy replies.
  `the_last_segment_is_served_within_a_second_while_its_signer_is_away` shows the cost, and is expected to fail.
- **Replaced** by the second fix of [STO-78](sto-75-78-answers-around-a-signers-pause.md): such a segment is now withheld.
