# EX-13: The example payers gave up on an answer that could still come

- **Showed as** one failure of `python_goes_by_its_own_payments_status` under load. A model tester ran four at once on two busy cores, and 26 of 33 runs failed, all at the answer of 16 KB. One at a time, 4 of 4 passed.
- **Cause.** That answer took over 1 s, so the outcome came with `undelivered`, as the manual allows. The payers did not ask again. They said, truly, that no final status had come.
- **Wrong guess.** That a long path alone would do it. At round trips of 300 ms on a quiet machine such an answer takes two of them.
- **Fix.** They repeat the request until their patience ends. 16 runs of 16 then passed, four at once.
- **Test.** `test_payer_asks_again_for_an_undelivered_answer`.
