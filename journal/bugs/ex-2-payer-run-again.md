# EX-2: Running a payer again paid twice, or called a booked payment `not_sent`

- **Found by** an independent model tester.
- **Showed as** `not_sent` from a second run after the gateway had lost its log, and a second booking from one after `--keep`.
- **Cause.** The payers kept nothing. Each run fetched the log's id and made a new deadline, which defeats both of the gateway's guards: 421 and 404.
- **Fix.** The first run syncs both to `KEY.sent`. Every run begins with those, and opens a new try only after `not_sent`. On 421 it voids the key at the ledger, which gives the true outcome. The first deadline is enough, since a log that has forgotten a later try has a horizon past the first.
- **Cost.** Two syncs a payment, and a folder that can be written.
- **Nearly missed.** A DELETE has no fingerprint, and asks whatever `to` it is given. A file that was changed, or another receiver, would so have got a false outcome. Hence the file also has a line for each digest and receiver, and the ledger is asked only if there is one.
- **Test.** `tests/system/examples/test_payer_run_again_on_a_new_log_pays_once.py` and `test_payer_run_again_after_keep_pays_once.py`.
- **The tester's script** for a lost log holds once it runs `init` and gives `--new-log`. Ours loses the receiver's log too, where that stops the receiver, and also counts the bookings.
