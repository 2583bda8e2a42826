# GA-10: A repeat took the signature from a signed try

- **Found by** a model tester, with stored messages that had both `Content-Digest` and `X-Jws-Signature`.
- **Causes.** One bit stood for both headers. And a prolonging took the request's headers only together with a newly stored body, which a request with a `timeout` lacks. That dropped its `protected` and `priority` too.
- **Fix.** Each header is compared by itself, and every prolonging takes the request's terms.
- **The same mistake elsewhere.** A digest or signature in a trailer was dropped in silence. Such a payment now gets 400, and such an answer is `unreadable`.
- **Tests.** `applications/test_signature_beside_a_digest_is_not_dropped.py` and `test_signature_in_a_trailer_is_not_dropped.py`.
