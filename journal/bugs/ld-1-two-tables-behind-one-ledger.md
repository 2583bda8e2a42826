# LD-1: Two tables behind `--one-ledger` booked a key twice

- **Found by** a model's review of the known issues, and then shown on real processes.
- **Showed** with a table for each service and two instances. One key was booked under two names, and a DELETE for a lost log said `not_sent` of a booked statement.
- **Cause.** Nothing checked the operator's word.
- **Fix,** in `http/table.rs`. Each URL's first verdict is its sample. No other URL gets a message until it gives a verdict for that key too, asked by a void that reaches no try. One that says `not_sent` has another table: its messages are `not_sent`, with an alarm. A void that names no message goes to each URL that has not shown so. Ledgers need no change.
- **Test.** `applications/test_two_tables_do_not_pass_for_one_ledger.py`.
- **Cost.** One DELETE for each pair of URLs after a start.
- **My mistake (TA-5).** At first such a void needed every URL's answer, so a service that was down kept the others' keys `unknown`. A model tester showed it. Now the operator's word holds for a URL that does not answer, unless it has been disproved. The test is `applications/test_service_that_is_down_holds_up_no_void.py`.
- **Left.** An instance has no sample before its first verdict. So the very first messages after a start are not checked, and the mistake shows with the next.

| Option | Why not |
| --- | --- |
| A key of the gateway's own as the sample, at the start | Only a POST leaves something that a ledger will tell of, and it might book that |
| Ask every other URL about each key | A service that is down would stop the others |
| Each ledger names its table in its replies | It protects only those who change their ledger |
