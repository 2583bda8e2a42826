# LG-11: Two gateways with free ports swapped logs and addresses

- **Found by** an independent model tester.
- **Showed as** a payment to one's address, acknowledged by the other's application.
- **Cause.** A gateway with no fixed address took the first free log of any other such.
- **Fix.** `owner` has a digest of `--deliver-to`, and such a gateway fits only a log with its own. It refuses to begin a log beside an idle one that differs only in that.
- **Cost.** Two such gateways with the same `--deliver-to`, or none, need `--state` to run at once. So do several whose logs are older than the digest, for one start.
- **Test.** `each_gateway_finds_its_own_log_in_whatever_order_they_start`.
