# OP-29: A rollover signed unverified files again

- **Found by** an independent model tester.
- **Showed as** an innocent member banned at the next rollover, after one bit of a saved ban had flipped.
- **Cause.** A replaced root's files could not enter the trust store, so they were signed again straight from the folder.
- **Fix.** Only what the store holds is signed again, and it verifies such files with the former root. A damaged one is an error.
- **Test.** `a_damaged_decision_is_an_error_and_the_others_still_count`, and `tests/system/certificates/test_rollover_signs_no_damaged_ban.py`.
