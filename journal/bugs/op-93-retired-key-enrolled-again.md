# OP-93: Enrolling a member again brought back its retired key

- **Found by** [the seeded orders](../chained-acts.md#the-seeded-orders), seed 18.
- **Showed as** a retired key certified again, after `unenrol`, a trust reset and `approve` with the member's first request.
- **Cause.** `approve` passed over retired keys by the register's entry and by the chains, and neither was left.
- **Fix.** It also goes by the keys that the member had when it was unenrolled.
- **Cost.** None.
- **Test.** `a_retired_key_is_not_enrolled_again`, which failed without the fix.
