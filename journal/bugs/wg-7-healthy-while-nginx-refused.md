# WG-7: `/health` was ok while nginx refused the gateway's certificate

- **Found by** a model tester, in the fix for DR-3c, with nginx.
- **Showed as** 200 from `/health`, while every payment was `not_sent`.
- **Cause.** The check only connects, and nginx ends the handshake in order.
- **Fix.** Such a refusal raises the alarm, until a request gets another reply. So it begins and ends only with a payment.
- **Test.** `tests/system/gateway_tls/test_refusal_with_a_400_raises_an_alarm.py`.
