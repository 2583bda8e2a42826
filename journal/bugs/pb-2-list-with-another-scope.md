# PB-2: A revoked client paid once its authority's list had moved

- **Found by** a model tester, going by public bug reports.
- **Showed as** a reload that was taken, and a payment by the client that the list named.
- **Cause.** The TLS library skips a list whose distribution point differs from the certificate's, and an unknown status was admitted.
- **Fix.** [A list revokes whatever its key has signed and it names](../revocation-lists.md).
- **Test.** `tests/system/gateway_tls/test_list_revokes_whatever_its_scope.py`.
