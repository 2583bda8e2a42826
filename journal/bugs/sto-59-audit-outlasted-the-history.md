# STO-59: The audit took revoked segments for lost ones

- **Found by** the audit (seed 14003, `--rich --heavy 100`, 12 minutes, on a starved machine). That run's record was deleted by mistake, and only its summary is left.
- **Showed as** 334 breaks of `saved_segments_stay`. The three in the summary lie within 1.2 s, at two members, long after the last fault on a replica, and all cross one link.
- **Cause.** The audit learns of link states and withdrawals from the history of `tessa lab run`, which ends 20 s into the check-up. On a busy machine the check-up takes
  longer, and those three came 30 s after the history's end. The audit went on judging answers, blind to every revocation.
- **Reproduced** on the same topology, with 20 s of faults, by freezing one router of that link for 3 s once the history had ended: 102 breaks, one at the same replica and shelf.
- **Fix.** Runs with no load follow the scenario's, until the history reaches 5 s past the last lookup. The rule is unchanged, and now also knows what is saved meanwhile.
  With the same freeze it held in 56,079 checks. That record breaks it 198 times without the later histories. With them, and one segment taken out of each of 110 answers from that time, it breaks 110 times.
- **The same mistake elsewhere.** A link state was dropped if a line had told of its successor first, although the lines of different replicas are in no order. They are now sorted by number.
- **Not proven: what was revoked in the first run.** So that run neither shows a loss nor rules one out. A dead link fits badly: as a second reader counted, it would have broken the rule about 12 times
  in the first answer, which broke it once, and in two runs with 862 and 2,291 stalls no link went down without a fault. Withdrawals fit better. With the last 38 s of its history hidden, a repeat
  breaks the rule 13 times, in answers at several members, for routes that share their links. But that is not 334. The rule has held in every later run.
- **Made stricter.** A withdrawal excused its route for good. It now excuses only what was saved up to 5 s after it. Three earlier records with 3 million checks still keep the rule.
- **A bug that the fix met.** The lab read ahead in each node's queue of notes, and dropped that at a run's end. A second run on the same lab then missed notes, or began in the middle of one and
  ended with "the checker refused". A note now stays in its queue until it is read (`the_next_run_goes_on_at_the_first_note…`).
- **Test.** `audit/tests/test_history.py`.
- **Cost.** An audit takes 10 to 15 s longer.
