# CO-7: A carrier's forged welcomes stopped all payments to a payee

- **Found by** an independent model tester.
- **Showed as** 0 of 100 payments, though another carrier was sound.
- **Cause.** A welcome that decrypts used up the handshake's state, also if it did not verify. Each new hello went past the faster forger too, who won each race.
- **Tried first:** each new hello on one other path alone. It failed 12 runs of 36 on a busy machine, probably since the ladder soon showed the forger that hello too. Four clean runs had passed for proof.
- **Fix.** A welcome that fails changes nothing. The Noise library cannot copy a state, so the sender keeps its ephemeral key until the session opens, and makes the state again. The first attempt is deleted.
- **Then** another model tester showed that a forgery still dropped every second greeting from the fifth hello on, which a path of over 250 ms never outran (WS-1).
  A greeting now lasts a second, unless the sender's own credential has changed. `test_forged_welcomes_prolong_no_outage.py` shows that.
- **Cost.** If the receiver's credential really is out of date, a new handshake begins after that second, not at once.
- **Test.** `tests/system/failover/test_forged_welcomes_stop_no_payment.py`.
