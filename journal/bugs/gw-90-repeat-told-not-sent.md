# GW-90: A silent repeat was told "not sent" for a payment that was delivered

- **Found by** an independent model tester.
- **Showed as** a 503 to Java's `HttpURLConnection`, whose first reply was lost while the receiver stopped. A GET got `not_sent` too, as every refusal did.
- **Cause.** The gateway forgot each key, so every reply spoke for one request, and the client showed only the last.
- **Fix.** The log remembers keys, and a repeat gets the recorded outcome. No refusal has an outcome, and the key is looked up before one.
- **Test.** `tests/system/outcomes/test_silent_repeat_is_not_told_not_sent.py` and `tests/system/outcomes/test_key_posted_thrice_is_handed_over_once.py`, which both fail on 0.3, and `a_repeat_joins_the_first_request_and_no_refusal_hides_its_outcome`.
