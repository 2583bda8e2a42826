# OR-2: Once a mistaken `--ledger` was taken out, its keys could never settle

- **Found by** a model tester.
- **Showed as** "only the application's ledger decides it" from `gateway settle`, at a gateway that had none.
- **Cause.** The command went by the record's arbiter alone.
- **Fix.** A gateway whose log now decides lets its operator settle such a key, and gives that word to calls that name the ledger.
- **Test.** `outcomes/test_operator_settles_keys_once_the_ledger_option_is_gone.py`.
- **Left.** The receiver does not count those keys as open. Their payer does.
