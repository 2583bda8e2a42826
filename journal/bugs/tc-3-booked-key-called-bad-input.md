# TC-3: A booked key with `#` gets 400 once the payer's log has lost it (open)

- **Found by** a model tester.
- **Showed as** 400 for the POST and the DELETE of `INV#17`, in every run. An earlier release had paid it after a snapshot, and the disk had gone back. The client cannot learn that it is booked. `INV-17` is acknowledged. It came with the refusal of keys that a proxy's decoding changes.
- **Cause.** `check_form` refuses any such key that the log lacks.
- **Untried fix.** If the request's `Tessa-Log` is of an earlier run, ask the receiver for a verdict first, and never say `not_sent`.
- **Test.** `upgrades/test_booked_key_with_a_hash_is_not_called_bad_input.py` is expected to fail.
