# OT-6: A list of services at its size limit was lost with a new key

- **Found by** a model tester.
- **Showed as** all of a member's names leading nowhere after its key was revoked.
- **Cause.** One limit held both for what is published and for what is read. Headers and signatures differ in length, so the list did not always fit when it was signed again.
- **Fix.** A list is published up to 32 KiB, and read up to 2 KiB more. A lower limit for publishing would have left the stored lists at risk, and refused their next edit.
- **Test.** `tests/system/names/test_longest_list_outlasts_new_keys.py`.
- **Left.** 4f7809c1 refuses such a list once it has grown.
