# LG-2: A successor with another `--bind` began an empty log

- **Found by** an independent model tester.
- **Showed as** a key booked twice and a stored message gone, after a restart with the same `--listen` while the old process was still stopping.
- **Cause.** A busy log with the same `--listen` was taken for that of a gateway in another network namespace. That was a guess, and so was taking the first of several logs that fit.
- **Fix.** A gateway takes the one log that fits best, and waits while it is busy. It refuses if several fit. If none fits, it also refuses beside an idle log that has stored messages.
- **Cost.** Two gateways of one folder with the same `--listen`, in different namespaces, need `--state` for their first start.
- **Left.** A gateway whose `--listen` and `--bind` have both changed still begins a new log, with a warning, if the old one is busy or has no stored message. It cannot be told from a second gateway.
- **Test.** `a_successor_waits_for_its_log` and `a_gateway_that_cannot_tell_its_log_refuses`.
