# DR-3c: A server's 400 for a revoked or foreign certificate is a rejection (open)

- **Found by** a model tester.
- **Showed as** payments that are `rejected` for good, though no application saw them.
- **Cause,** by reading. Without a ledger any 4xx is the application's verdict, and nginx refuses a client's certificate so.
- **To try.** After a 400, ask a harmless question on a new connection, and take an equal reply for the server's. Not yet built. The manual gives nginx's setting.
- **Test.** `tests/system/gateway_tls/test_own_certificate_that_is_refused_with_a_400_rejects_no_payment.py`, expected to fail.
