# TR-45: Nine forged chains defeat the fix of TR-44 (open)

- **Found by** an independent model tester.
- **Shows as** a member that gets no certificate after its domain's stolen root was replaced, until the CA is reloaded. 0.2 does the same.
- **Cause.** A store keeps 8 chains of a member, and drops the first to end, which is the honest one. The CA needs that one to tell that the others are forged.
- **Fix.** None tried.
- **Test.** `repro/trust/tr45_*` is expected to fail.
