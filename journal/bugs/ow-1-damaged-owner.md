# OW-1: A damaged `owner` file moves a gateway to another address (not fixed)

- **Found by** reading, and run by a model tester. With a changed digit, zeros or an empty file, the gateway started at another port with no warning, and wrote that over the file.
- **Effect.** No outcome is false, since each call names the log that decides. Payments to the old address are `not_sent`, and keys that are open there wait until a request adds the new one.
- **A fix** is a checksum, and a start that refuses a damaged file unless `--bind` is given. A checksum alone would not bring the address back.
- **Test.** `test_damaged_owner_changes_no_address_unnoticed` is expected to fail.
