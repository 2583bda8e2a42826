# WT-11, WT-12: A CA misjudged whether it was cut off

- **Found by** an independent model tester of [the fix for TR-46](tr-46-thief-certifies-a-next-key.md), which caused the first. No release has that.
- **Showed as** a restarted CA that certified nobody, and said `ok`, while its only neighbour had no replica (WT-11). And a retired key that a standby certified after a minute with no news (WT-12).
- **Cause.** Only an offer counted as news, and a far member that holds the same makes none. A standby took a link that was not signed down for news.
- **Fix.** An equal digest counts too. A replica that has heard another member tells its siblings, and a standby goes by that or by other members' chains in its store. A CA that stays cut off raises an alarm.
- **Cost.** One empty message to each sibling.
- **Left.** A standby on an old disk takes that disk's chains for news.
- **Test.** `test_restarted_ca_certifies_past_a_parent_without_replicas.py` and `test_standby_ca_that_has_heard_nobody_certifies_no_retired_key.py`, which failed before.
