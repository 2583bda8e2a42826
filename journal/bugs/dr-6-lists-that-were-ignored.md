# DR-6, DR-6b: Revocations were ignored in silence

- **Found by** a model tester, by reading the TLS library's source.
- **Showed as** payments by revoked clients: below an authority with a critical extension, and under lists with another string type, a directory name as their scope, or another PEM label.
- **Cause.** Each failure to parse or match counted as "not revoked".
- **Fix.** [No name or extension is decoded, and an unknown section refuses the file](../revocation-lists.md).
- **Test.** `test_authority_with_a_critical_extension_can_be_revoked.py` and `test_unusual_list_is_enforced_or_refused.py`, in `tests/system/gateway_tls/`.
