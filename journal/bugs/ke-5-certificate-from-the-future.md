# KE-5: A certificate from the future had every beacon signed again every 5 s

- **Found by** a model tester, whose CA ran for 5 s with its clock 30 days ahead.
- **Showed as** 32 signatures in 20 s on an idle network of five, also in the other domain and after restarts.
- **Cause.** A core signs a beacon again if it is older than some member's certificate. It counted every certificate for a trusted key, even one that had yet to start, and no beacon can be newer than that.
- **Fix.** A certificate counts from its start. Ways on request have the same sum, but there it only stops the backdating.
- **Test.** `a_certificate_from_the_future_has_no_beacon_signed_again`, which failed without the fix. TR-41's test now also has a certificate that starts 2 s ahead.
- **Cost.** None.
