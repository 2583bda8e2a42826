# OA-8: A token that was commented out still admitted its holder

- **Found by** a model tester.
- **Cause.** Any printable line was a token, so `#leaked…` was one, and so was a rule of `#` signs.
- **Fix.** Such a line is skipped, also by the operator's commands. To refuse the file would leave the old token in force, so a file of comments alone is good too, and admits nobody. An empty file is still refused, since it may be half written.
- **Tests.** `applications/test_token_that_is_commented_out_admits_nobody.py`, and one in `http/roster.rs`.
- **Not taken:** allowing only the characters of RFC 6750. It would lock out tokens that work today, and `//` would still pass.
