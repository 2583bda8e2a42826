# PB-3: An authority with a new key under its old name could not revoke

- **Found by** a model tester, going by public bug reports.
- **Showed as** a file that was refused with both keys' lists, and that shut out all of one key's clients with one list.
- **Cause.** Lists were matched by their issuer's name.
- **Fix.** [Each is bound to the key that signed it](../revocation-lists.md).
- **Test.** `tests/system/gateway_tls/test_each_key_of_an_authority_has_its_own_list.py`.
