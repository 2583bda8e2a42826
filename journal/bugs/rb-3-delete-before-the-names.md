# RB-3: A DELETE by name just after a start left its key `unknown` for good

- **Found by** a model tester, in a random record.
- **Cause.** Under an earlier id a DELETE needs the name's instances. While the names had not been heard it went on with none, so its sweep had nobody to ask.
- **Fix.** It gets 507, as a POST does, and records nothing. Keeping the name in the record would spare the client a repeat, but would also bind the key to it.
- **Test.** `test_delete_that_comes_before_the_names_leaves_no_key_unknown`.
