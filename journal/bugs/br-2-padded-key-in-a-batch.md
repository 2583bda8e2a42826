# BR-2: A booked key with blanks around it got 400 in a batch

- **Found by** a model tester, with keys from a column of fixed width.
- **Cause.** HTTP drops the blanks around a header's value, and the reader of batches did not.
- **Fix.** It does, also in the application's responses.
- **Test.** `batches/test_padded_key_is_the_same_key_in_a_batch.py`.
