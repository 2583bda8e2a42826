# FO-34: A few flows behind a deep queue leave payments unknown (open)

- **Found by** an independent model tester.
- **Showed as** 8 to 32% unknown in the first 10 s, and 5 to 10% later, from eight flows that offer 1.3 times what 2 Mbit/s carry, behind a queue of 2.5 s.
  Release 0.2 leaves 42 to 74% and 21 to 60%.
- **Cause,** by reading. Eight windows at their allowance still fill seconds of so thin a line, and the intake reacts only to loss, which a deep queue shows late.
- **No fix was tried.** [FO-29](fo-29-starved-senders.md) brought a queue of 1 s down to 3 or 4%.
- **Test.** Its script is expected to fail.
