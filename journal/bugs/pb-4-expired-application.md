# PB-4: An application with an expired certificate was still handed payments

- **Found by** a model tester, going by public bug reports.
- **Showed as** four acknowledged payments 63 s after the expiry, with /health ok.
- **Cause.** A resumed session checks no certificate, and a kept connection was never checked again.
- **Fix.** The gateway resumes no session, and uses a connection for a minute at most. Checking again after each resumption would have been a second place that judges certificates. It costs a full handshake for each new connection.
- **Test.** `tests/system/gateway_tls/test_expired_application_is_handed_nothing.py`.
