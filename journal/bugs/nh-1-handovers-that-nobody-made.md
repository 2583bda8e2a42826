# NH-1: Root holders inferred handovers that nobody had made

- **Found by** a model that read the fix for [OR-6](or-6-change-of-root-holders.md). Each way then showed on real processes at the first or second try.
- **Showed as** a BIC's former owner paid, for as long as the fault lasted.

| Way | What was taken for a handover |
| --- | --- |
| The first of two holders is banned just as a partition begins | Its word was under 1.5 s old |
| The second of two misses its ban, and goes on [standing in](../standing-in.md) | The first is a quorum by itself |
| A holder loses its disks while it awaits one that a TRC has removed | It had no record, and looked only at the latest TRC |
| The third of three sleeps through its ban and the lifting | Its old record named the very holders that there were again |

- **Fix.** Whoever may have been in charge still is, until it or the operator says otherwise (`control/src/trust/names/handover.rs`). A banned holder is heard on names until it has. Moves wait for a former stand-in. With no record, all holders of all TRCs are awaited. Each set of holders has a numbered term, as in Vertical Paxos.
- **Three wrong versions** fell to a test that plays changes and answers in random order. Counting finished handovers missed one that ended unheard (seed 4). Listing begun ones under that count dropped them at the next (373). Skipping an earlier term of the same holders let a rival term end (8,388). The last version held for 100,000 seeds.
- **A wrong belief** was that a banned member cannot answer. It hears of its ban. Until it answers it can hand in gifts, as it always could through any other member: only a TRC ends a root.
- **Tests.** `tests/system/names/test_silent_root_holder_has_not_handed_over.py` and `test_root_holder_that_slept_through_its_ban_ends_no_handover.py`, and `every_quorum_that_gives_word_has_every_confirmed_move`. That one has no lost disks and no stand-in.
- **Cost.** `--take-over` is needed more often: for names at all, if a banned first holder will not answer, or all holders lose their disks after a former one has gone; and for moves, after a dead second holder is banned or removed while its link stays up.
