# STO-59: The audit took revoked segments for lost ones

- **Found by** the audit (seed 14003, `--rich --heavy 100`, 12 minutes, on a starved machine). That run's record was deleted by mistake, and only its summary is left.
- **Showed as** 334 breaks of `saved_segments_stay`. The three in the summary lie within 1.2 s, at two members, long after the last fault on a replica, and all cross one link.
- **Cause.** The audit learns of link states and withdrawals from the history of `tessa lab run`, which ends 20 s into the check-up. On a busy machine the check-up takes
  longer, and those three came 30 s after the history's end. The audit went on judging answers, blind to every revocation.
- **Reproduced** on the same topology, with 20 s of faults, by freezing one router of that link for 3 s once the history had ended: 102 breaks, one at the same replica and shelf.
- **Fix.** Runs with no load follow the scenario's, until the history reaches 5 s past the last lookup. The rule is unchanged, and now also knows what is saved meanwhile.
  With the same freeze it held in 56,079 checks. That record breaks it 198 times without the later histories. With them, and one segment taken out of each of 110 answers from that time, it breaks 110 times.
- **The same mistake elsewhere.** A link state was dropped if a line had told of its successor first, although the lines of different replicas are in no order. They are now sorted by number.
- **Not proven.** Nothing is left to show what took that link down in the first run. The seed was repeated twice, once with 862 stalls: no link went down without a fault, and the rule held.
  Ordinary withdrawals have the same effect: with the last 38 s of its history hidden, one of those repeats breaks the rule 13 times.
- **Test.** `audit/tests/test_history.py`.
- **Cost.** An audit takes 10 to 15 s longer.
