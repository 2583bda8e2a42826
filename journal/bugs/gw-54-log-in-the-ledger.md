# GW-54: The Python receiver wrote its log into its ledger

- **Found by** an independent model tester. It came with the fixes of GW-47 and GW-49.
- **Showed as** 10 to 19 spoilt entries of 400, and broken replies, in a receiver that was started with `>&- 2>&-`.
- **Cause.** The log wrote to descriptor 2, which had gone to a connection or a draft.
- **Fix.** It writes only to a stream that was open at the start.
- **Test.** The last step of `python_takes_only_what_it_books_or_waits_for`.
- **Since 0.3.** The tests are `python_keeps_a_ledger`, `python_goes_by_its_own_payments_status` and their twins.
