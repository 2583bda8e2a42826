# EX-10: The payers missed a settled payment's status

- **Found by** an independent model tester.
- **Showed as** exit 1 for an entry with `OrgnlTxId` NOTPROVIDED, or one that followed an entry with ACTC.
- **Cause.** Every id was compared, also those that the payment lacks, and the first entry won.
- **Fix.** NOTPROVIDED stands for an id that the payment lacks. A final status wins, unless the report both settles and rejects.
- **Not chosen.** Ignoring every id that the payment lacks. An entry that names only another payment's `TxId` would then be taken for ours.
- **Test.** `python_goes_by_its_own_payments_status`, and the same for Java.
