# AD-10, AD-10b: Commands took a list that they could not verify for none

- **Found by** a model tester.
- **Showed as** a publication that dropped other services, and `show` denying them.
- **Cause.** An entry that failed its check was skipped.
- **Fix.** A vote gives the date of the last list, and a command that lacks that one fails.
- **Test.** `tests/system/names/test_publish_drops_no_service_that_it_cannot_verify.py`. `tests/system/names/test_show_denies_no_name_that_it_cannot_verify.py`.
