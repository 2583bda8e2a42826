# OW-1: A damaged `owner` file moved a gateway to another address

- **Found by** reading, and run by a model tester. With a changed digit, zeros or an empty file, the gateway started at another port with no warning, and wrote that over the file.
- **Effect.** No outcome was false, since each call names the log that decides. Payments to the old address were `not_sent`, and keys that were open there waited.
- **Cause.** 52466622 dropped 0.4's checksum, and took a file that could not be read for one that was not there.
- **Fix.** The checksum is back in 0.4's form, so that release's files are checked too. A damaged file is refused, unless `--bind` gives the port. Removing it takes a new address.
- **Left.** A file that b8d33ca1 wrote has no checksum until its first start on this release.
- **Tests.** `test_damaged_owner_changes_no_address_unnoticed`, and `no_damage_to_the_file_goes_unnoticed`, which flips each bit.
