# LD-2: One `--ledger` name on two databases books a key twice (open)

- **Found by** a model's review of the design, and then shown on real processes.
- **Shows** when an instance falls silent with a payment in doubt, and the payer goes on at another that names the same ledger.
- **Cause.** A ledger's id is the hash of its name, and nothing checks that word.
- **Test.** `applications/test_two_tables_do_not_pass_for_one_ledger.py`, as an expected failure.

## The attempt

It is [LD-1's check](ld-1-two-tables-behind-one-ledger.md), made by the payer: before a second instance is asked about a try in doubt, it must know a key that the first has acknowledged. It is [a patch](../patches/a-deputy-must-know-a-sample.patch).
The test then held, in one run, and so did nine others with ledgers. It is not merged:

- A payer has no sample before its first verdict, or after a restart, which is when most keys are in doubt. Samples would have to be in the log.
- It asks during the failover, which costs a round trip and a commit, and leaves a record of the sample at the second instance. It should ask ahead.
- It takes one lock for every call, and was not run against the random records.

An id that the database itself keeps would be exact, but every ledger would have to change.
