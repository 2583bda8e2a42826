# LK-1: A key was booked after a DELETE at another gateway (open for a new site)

- **Found by** a model tester.
- **Showed** when the payer was down with a stored message, a DELETE through a second gateway said `not_sent`, the receiver changed, and the payer came back.
- **If the receiver dropped `--ledger`.** KC-4's fix made each void count only for its arbiter, also one of every try. The log now takes that one over. `test_ledger_is_dropped_after_the_void` shows it.
- **Open: if its name gains a site with another ledger,** or the instance gets one. The void is only in the first ledger, and the payer's log knows nothing of it. `test_name_gains_a_site_after_the_void` is expected to fail.
- **Rejected, by argument only.** The payer could ask the former site before it pays the new one. But a name gains a site because the first is down, and in the test that never answered the payer at all. Every stored message would then stay behind a lost site.
  An instance cannot repeat the void as its new ledger's either, since another instance may have booked the key there (KC-4).
- **What avoids it.** Start a gateway for whose log such DELETEs were made with `--new-id`, which holds its stored messages.
