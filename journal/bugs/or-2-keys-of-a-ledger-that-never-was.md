# OR-2: Once a mistaken `--ledger` was taken out, its keys could never settle

- **Found by** a model tester.
- **Showed as** "only the application's ledger decides it" from `gateway settle`, at a gateway that had none.
- **Cause.** The command went by the record's arbiter alone.
- **Fix.** A gateway whose log now decides lets its operator settle such a key, and gives that word to calls that name the ledger.
- **Test.** `outcomes/test_operator_settles_keys_once_the_ledger_option_is_gone.py`.
- **The rest.** The receiver did not count those keys as open, since what a ledger has is final in its log. It now counts each as its payer asks for that ledger, which is every few seconds. Finding them at the start would mean reading the whole log.
  The same test asks for that, and failed before.
