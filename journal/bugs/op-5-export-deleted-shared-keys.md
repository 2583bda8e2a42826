# OP-5: `export` deleted the only copy of root, voting and CA keys

- **Found by** an independent model tester.
- **Showed as** exit 0 with 7 of the member's 10 keys gone, when `--out` reached them by a link or a bind mount.
- **Cause.** "The source has the same text" passed for a second copy, though both names were one file.
- **Fix.** Before it writes anything, `export` compares device and inode of every folder with keys, every key and every
  file that it would remove with all of the source's, and refuses on a match. It removes a register only if the source has one.
- **Cost.** A machine's folder made of hard links to the member's is refused too.
- **Test.** `a_file_that_both_folders_share_is_no_second_copy`. `tests/system/certificates/test_export_never_deletes_the_members_keys.py` adds the bind mount.
