# A revocation list is enforced, or its file is refused

**Problem.** Revoked TLS clients paid in five ways (PB-1 to PB-3, DR-6, DR-6b). The library finds a certificate's list by the bytes of a name and by scope. Lists are optional,
so we had it admit an unknown status, and every mismatch became one.

| Option | Why not |
| --- | --- |
| Refuse an unknown status | Every authority would need a list, and a mismatch would shut out all of its clients |
| Refuse it only for issuers that have a list | Which have one is the very match that fails |
| Link OpenSSL | A second TLS stack, and by RFC 5280 it too skips a list that is out of scope |
| **Match by signatures alone** | Chosen |

A list belongs to the key in the file that signed it, and revokes each serial number that it names if that key signed the certificate. The library still parses lists and checks every signature.
An algorithm that it lacks counts against a certificate, and refuses a list.

**Costs.** A list of an intermediate authority that only clients show used to work, and now needs that authority in the file. A peer that shows a revoked certificate beside a good chain is refused.
A revoked client ends its handshake, and gets 403. We are stricter than OpenSSL where a list is out of scope.
