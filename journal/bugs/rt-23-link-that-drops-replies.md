# RT-23: Payments kept returning to a link that dropped their replies

- **Found by** an independent model tester.
- **Showed as** 14 to 32 of 90 payments taking over 0.2 s, up to 17 s after a link began to drop large packets towards the payer.
- **Cause.** A probe's receipt is short, so probes cleared the link at once.
- **Fix.** A path that loses a reply, and then the answer to the question for it, is barred for 64 s whatever probes say.
- **Not chosen.** Probes that ask for a padded receipt. That changes the wire, and older receivers would clear the link all the same.
- **Left.** One payment tries each such path again every 64 s. And a sparse flow stays on a link that drops only some replies, as a model tester found (WS-7).
- **Test.** `tests/system/failover/test_payments_stay_off_a_link_that_drops_their_replies.py`.
