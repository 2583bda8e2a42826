# PB-1: Clients below a revoked authority still paid

- **Found by** a model tester, going by other products' public bug reports.
- **Showed as** a payment by a client of an issuing authority, after the root had revoked the authority above that.
- **Cause.** Each certificate of the file is an anchor, and only one that a list named was dropped.
- **Fix.** [A list is enforced, or its file is refused](../revocation-lists.md). An authority stays only if it is a root, lies below no revoked one, or has another signer that stays.
- **Test.** `tests/system/gateway_tls/test_clients_below_a_revoked_authority_are_refused.py`.
