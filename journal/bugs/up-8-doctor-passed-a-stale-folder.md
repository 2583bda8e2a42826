# UP-8: `doctor` passed a folder from which its process would not start

- **Found by** an independent model tester.
- **Showed as** "No fault found", and then a restart that failed.
- **Cause.** It never read the chain of acts, nor `names/`.
- **Fix.** It calls the checks of a start, or in a folder that has been exported those of an export. There it also names a TRC that the replicas lack, and a CA key that was replaced but not revoked. The same tester saw `export` take a key with CRLF for another key; it now compares without line ends.
- **Cost.** Up to 3 s more while replicas hang.
- **Test.** `tests/system/health/test_doctor_passes_no_folder_that_will_not_start.py`, `doctor_names_a_ca_key_that_was_replaced_and_not_revoked_but_for_a_new_root` and `keys_with_other_line_ends_are_the_same_keys`.
