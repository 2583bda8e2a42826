# AD-7: `approve --replace` reset `--rank` and `--lifetime`

- **Found by** an independent model tester.
- **Showed as** a backup CA that became a first one, with certificates of three days in place of an hour.
- **Cause.** The options had defaults, and the entry was made anew.
- **Fix.** An option that is not given keeps the entry's value.
- **Cost.** Going back to the defaults takes `--rank 0 --lifetime 3d`.
- **Test.** `further_keys_leave_rank_and_lifetime_as_they_are`.
