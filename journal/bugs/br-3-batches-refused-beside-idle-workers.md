# BR-3: With batches at both ends, payments are refused beside idle workers (open)

- **Found by** a model tester.
- **Showed as** 392 and 563 of 2,000 payments acknowledged, with 3 of 64 workers busy. The application takes 100 ms for each message of a batch, in turn. With `--deliver-to` all are acknowledged. No outcome was false.
- **Cause.** By reading: all that one turn admits goes into one batch of up to 100, whatever a message costs. The pace then takes the batch's time for each message's, and never learns that smaller batches are quicker.
- **Untried fix.** Bound a batch's size by its time for each message, so that it takes a small part of the time that is left.
- **Test.** `batches/test_application_with_idle_workers_gets_batches_of_payments.py` is expected to fail.
