# TC-2: after a payer's reboot, a `not_sent` can turn `unknown`

**Open.** A model tester found it in every run, as a cost of the fix for RE-2.

- **Cause.** After a reboot a log may have lost a later try, so it asks the key's instances (`http/later.rs`). They answer "open" for such a try, but also for the very try that the payer's operator has settled, and while their ledger fails.
- **Why it stays.** To ignore "open" brings RE-2 back, which is a false `not_sent`. This is only a needless `unknown`. Its reason claimed that there was a later try, and now says that there may be.
- **Untried fix.** Have "open" name the deadline of the try that it speaks of.
- **Test.** `outcomes/test_not_sent_outlasts_the_payers_reboot.py`, as two expected failures.
