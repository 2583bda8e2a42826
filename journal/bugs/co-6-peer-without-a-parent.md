# CO-6: A final "no path" for a peer that has lost its parents (open)

- **Found by** a model tester.
- **Showed as** that refusal at new hosts, while a running gateway paid the same peer over a peering link.
- **Cause,** by reading. Servers withhold a down segment with any dead link, although its lower part could be used.
- **To try.** Make the refusal final only if no withheld segment has a peering link or a shortcut below the cut.
- **Test.** `tests/system/lookups/test_peer_without_a_parent_is_not_called_absent.py`, expected to fail.
