# CO-7: A carrier's forged welcomes stopped all payments to a payee

- **Found by** an independent model tester.
- **Showed as** 0 of 100 payments, though another carrier was sound.
- **Cause.** A welcome that decrypts used up the handshake's state, also if it did not verify. Each new hello went past the faster forger too, who won each race.
- **Tried first:** each new hello on one other path alone. It failed 12 runs of 36 on a busy machine, probably since the ladder soon showed the forger that hello too. Four clean runs had passed for proof.
- **Fix.** A welcome that fails changes nothing. The Noise library cannot copy a state, so the sender keeps its ephemeral key until the session opens, and makes the state again. The first attempt is deleted.
- **Cost.** If the receiver's credential really is out of date, a new handshake begins at the fifth hello, not the second.
- **Test.** `tests/system/failover/test_forged_welcomes_stop_no_payment.py`.
