# TR-15: "The CA cannot issue" did not show when its root had left the TRC

- **Found by** an independent model tester.
- **Showed as** /health and doctor saying ok on a backup CA that could certify nothing.
- **Cause.** The alarm repeated the last attempt's failure, and a backup CA or a standby makes no attempt until it is
  needed.
- **Fix.** Every replica with a CA's key judges, when its pages are read, whether that key is revoked and whether it has
  a valid certificate under the latest TRC.
- **Test.** `a_ca_that_cannot_issue_says_so_before_anything_is_due`.
