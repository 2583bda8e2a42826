# CP-3, AD-6: Commands timed out while the links were down, and pull left names out

- **Found by** a model tester.
- **Showed as** a backup without names, and exit status 0.
- **Cause.** A cut-off replica put commands off, and `pull` ignored failures.
- **Fix.** A vote on the member's list needs only its siblings, and `pull` fails without a majority.
- **Test.** `tests/system/names/test_names_change_while_the_members_links_are_down.py`. `tests/system/names/test_pull_fails_without_the_names.py`.
