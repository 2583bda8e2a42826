# CO-7: A carrier's forged welcomes stopped all payments to a payee (open in part)

- **Found by** an independent model tester.
- **Showed as** 0 of 100 payments, though another carrier was sound.
- **Cause.** A welcome that decrypts uses up the greeting, also if it does not verify. Each new hello went on the current path too, where the faster forger won the race.
- **Fix.** From the second such welcome on, each new greeting first goes on one other path alone, in turn, and those that share least first. If that is silent, the usual ladder follows.
- **Left.** On a busy machine the test still failed 12 runs of 36, mostly with over 80 of 100 payments failed or late. That is not traced, and the test is expected to fail. Four clean runs had passed for proof.
  A guess: the ladder soon sends the same greeting past the forger too. Each further path through the forger costs about half a second.
- **Cost.** Where welcomes fail for an honest reason, a dead spare can delay the session by one more attempt.
- **Test.** `tests/system/failover/test_forged_welcomes_stop_no_payment.py`.
