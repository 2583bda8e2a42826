# GP-5: A leader's SIGTERM ends the sends that have had their 202 (open)

- **Found by** a model tester.
- **Showed as** 9 of a chain of 10 payments `not_sent`, in 2 runs of 2. That outcome is true, but needless: a lone gateway finishes all ten.
- **Cause.** By reading: the leader hands over at once, and the next goes on only with tries whose requests still wait at a seat.
- **Untried fix.** A seat keeps a request that got `unknown` until its offering ends, and relays it again. Or the leader finishes such tries first.
- **Test.** `groups/test_hand_over_keeps_the_sends_under_way.py` is expected to fail.
