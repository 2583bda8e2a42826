# EX-5: The example ledgers booked no short payment if their clock was ahead

- **Found by** an independent model tester.
- **Showed as** `not_sent` for every payment with `timeout=1.5`, with a clock 1.9 s ahead.
- **Cause.** `Tessa-Deadline` is the sender's time with a ledger, and the machine's own without. An application could not tell which it had, and the examples compared both with their clock.
- **Fix.** Each POST has `Tessa-Act-By`, which is always by the machine's own clock. The examples go by that.
- **Not chosen.** Dropping the check. A sender with no keys relies on it.
- **Test.** `tests/system/examples/test_ledger_with_a_clock_ahead_books.py`.
- **The tester's script** holds once it runs `init`. It wants one payment of 5 booked, and ours 4 of 20, for a busy machine. The fault books none.
