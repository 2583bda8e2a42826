# LK-1: A key was booked after a DELETE at another gateway

- **Found by** a model tester.
- **Showed** when the payer was down with a stored message, a DELETE through a second gateway said `not_sent`, the receiver changed, and the payer came back.
- **If the receiver dropped `--ledger`.** KC-4's fix made each void count only for its arbiter, also one of every try. The log now takes that one over. `test_ledger_is_dropped_after_the_void` shows it.
- **If its name gained a site with another ledger,** or the instance got one. The void is only in the first ledger, and the payer's log knows nothing of it.
- **Rejected, by argument only.** The payer could ask the former site before it pays the new one. But a name gains a site because the first is down, and in the test that never answered the payer at all. Every stored message would then stay behind a lost site.
  An instance cannot repeat the void as its new ledger's either, since another instance may have booked the key there (KC-4).
- **Fix.** The wrong rule was that any gateway may speak for a log that is merely out of reach. A DELETE for another log now gets 421, unless the operator has declared that log lost, by `--lost-log` or by replacing it with `--new-id`.
- **Not chosen.** Letting `--new-log` declare every other log lost: it does not know the id, and would speak for a living neighbour.
- **Cost.** While a payer's gateway is down its payments cannot be voided elsewhere, and a declaration takes a restart.
- **Test.** `test_name_gains_a_site_after_the_void` was the expected failure. It needed `not_sent` from the second gateway, and now allows a refusal; it still fails on 7ac72b3e.
