# DR-3, DR-3b: A refusal of the gateway's certificate passed for a verdict, or for no answer

- **Found by** a model tester, with nginx.
- **Showed as** every payment `rejected` for good, stored ones too, once the gateway's certificate had expired. After the alert `decrypt_error`, 1 or 2 of 8 were unknown.
- **Cause.** nginx ends the handshake and answers each request with 400. The list of a handshake's alerts lacked three.
- **Fix.** The gateway does not connect with a certificate that is outside its time, or within 3 s of its end. The list has the three. A certificate that nginx refuses for another cause is still open (DR-3c).
- **Test.** `test_own_expired_certificate_rejects_no_payment.py` and `test_any_alert_of_a_handshake_is_not_sent.py`, in `tests/system/gateway_tls/`.
