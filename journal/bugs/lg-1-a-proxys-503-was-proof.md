# LG-1: A proxy's 503 made a booked payment `not_sent`

- **Found by** a model tester.
- **Showed as** `not_sent` to the POST, a GET and a DELETE, after a ledger had committed and died behind a proxy.
- **Cause.** 408, 429 and 503 with `Retry-After` counted as "not taken" before a ledger too. The sender had no doubt, and voided the try by itself.
- **Fix.** Before a ledger any reply without its header leaves doubt. The sender also distrusts an older receiver's "not taken", so either end's upgrade suffices.
- **Test.** `outcomes/test_only_the_ledger_says_not_sent.py`, and the proxy in `settle/trials/edges.rs`.
- **Cost.** A deferred try ends with a DELETE, is `unknown` until the ledger answers that, and has lines in the receiver's audit record.
- **What the plain fix would have broken.** A try in doubt cannot leave its arbiter, so a busy site would no longer have been passed over for one with another ledger. The try is now voided there first, and cannot return.
- **What that broke (VP-1).** A second model tester lost the reply to that void. The round was offered again, found itself void, and ended its stored message a day early. Nothing is now offered to an arbiter once a void has left for it. The new trials had not checked delivery; they do now, but 200 seeds do not hit this case. The test is `outcomes/test_lost_reply_to_a_void_ends_no_stored_message.py`.
