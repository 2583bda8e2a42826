# US-1: One key was acknowledged for two names, and delivered once

- **Found by** a model tester.
- **Showed** when a member's two gateways sent one key and body to two BICs of one receiver. One gateway alone gave 422.
- **Cause.** Only the payer's log knew the name.
- **Fix.** The receiver records and compares it, and gives it to a ledger. [terms.md](../terms.md) has the options, and what is left.
- **Test.** `names/test_one_key_is_not_acknowledged_for_two_names.py`, with the manual's ledger and both examples. All five fail on 7ac72b3e. The three cases that are left are known issues, each with an expected failure there.
