# WT-11, WT-12: A CA misjudged whether it was cut off

- **Found by** an independent model tester of [the fix for TR-46](tr-46-thief-certifies-a-next-key.md), which caused the first. No release has that.
- **Showed as** a restarted CA that certified nobody, and said `ok`, while its only neighbour had no replica (WT-11). And a retired key that a standby certified after a minute with no news (WT-12).
- **Cause.** Only an offer counted as news, and a far member that holds the same makes none. A standby took a link that was not signed down for news.
- **Fix.** An equal digest counts too. A replica that has heard another member tells its siblings, and a standby goes by that or by other members' chains in its store. A CA that stays cut off raises an alarm.
- **Then.** A standby on an old disk took that disk's chains for news, and certified the retired key. Siblings now say yes or no in a message of their own, and the chains count only beside one that says neither.
  `test_nor_does_one_on_an_old_disk` failed before.
- **Kept.** A speaker that has had no offer sends the digest of no pieces. A message of its own would get no answer from a neighbour of an earlier release, and the CA would stay cut off.
- **Cost.** Up to two short messages to each sibling.
- **Left.** Beside a sibling of an earlier release, an old disk's chains still count.
- **Test.** `test_restarted_ca_certifies_past_a_parent_without_replicas.py` and `test_standby_ca_that_has_heard_nobody_certifies_no_retired_key.py`, which failed before.
