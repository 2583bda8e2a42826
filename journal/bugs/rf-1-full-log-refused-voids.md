# RF-1: A full log refused the voids by which its payers learn `not_sent`

- **Found by** a model that read [the fix for DS-3](ds-3-keep-shrank.md), whose author had suspected it.
- **Showed as** `unknown` for a withdrawn message and for a lost offer, with and without a ledger, on real processes whose receiver was built with room for 170 keys.
  That lasts until `--keep` lets keys go, which can be five days. So a payer could not pay another way just when its receiver refused it.
- **Cause.** The void of a key that the log lacks was admitted like a new payment. Two changes made that matter: a log now stays full for long, and [a withdrawal needs its receiver](../a-disk-that-went-back.md#a-withdrawal-needs-its-receiver).
- **Fix.** Voids are refused last. With them a member may hold 32 times the room that is left, and without them 16 times. For a lone member that is 2 million more, and a payer has at most a million keys open.
- **Not chosen.** Admitting every void: one member could then fill the log for all others.
- **Cost.** A member that uses it all leaves the others 2 million keys, and not 4.
- **Test.** `a_log_that_refuses_a_members_offers_takes_its_voids_until_half_of_the_rest_is_used`, which had no void taken before.

## What else was tried there, and held

| Guess | Result on real processes |
| --- | --- |
| A payment counts more than once against the limit | 100 payments, half of them stored, counted 100 at each end, with and without a ledger |
| A refused offer is `unknown` | It is `not_sent`, after 0.4 s |
| A repeat of a paid key, or another member, is refused too | Both are acknowledged |
