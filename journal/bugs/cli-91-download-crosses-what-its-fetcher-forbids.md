# CLI-91: A download through a tunnel crossed networks that its fetcher forbids

- **Found by** an independent model tester.
- **Showed as** 20 of 20 answers coming through the core that `tunnel connect --policy` denied.
- **Cause.** Each end's policy bound only what that end sent.
- **Fix.** [Both ends' policies bind both directions](../both-ends-policies.md).
- **Test.** `tests/system/policy/test_download_obeys_its_fetcher.py`, `tests/system/policy/test_reloads_and_restarts_bind_both_directions.py` and `tests/system/policy/test_stream_is_reset_if_its_far_end_cannot_be_told.py`, whose two scripts fail on 0.3; the second has reloads of either end, policies that share no path, and a restart.
  CLI-2's script kept its two directions apart by two such policies, and now drops receipts by their kind.
- **Later.** An answer that an application sent as a payment of its own ignored the payer's policy, since a receiver with short answers never learned it. A courier now remembers
  which callers have named a policy that it lacks, and asks for that before it calls them. It costs the first such call up to four round trips. Test: `test_answer_sent_as_a_message_obeys_the_payer.py`.
- **Limit.** Nothing tells such an answer from any other payment, so it leaves the shared paths when none works, as they all do.
