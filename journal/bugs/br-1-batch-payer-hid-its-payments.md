# BR-1: `payments.py batch` said "nothing was sent" after it had paid 100

- **Found by** a model tester, who killed the gateway after the first batch.
- **Cause.** The error for one key that gets no log's id ended the whole run, and its text passed for the run's.
- **Fix.** Such a batch is left out, and each key then has its own line.
- **Test.** `examples/test_batch_payer_hides_no_payment_that_it_made.py`. It refuses the id with a 401, since a dead gateway is waited for a minute for each key.
