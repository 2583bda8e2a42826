# DR-2: A key in quotes was booked, and a DELETE without them said `not_sent`

- **Found by** a model tester.
- **Showed as** just that, for a client that follows the IETF's draft of the header.
- **Cause.** The quotes were part of the key.
- **Fix.** A new key in quotes gets 400. So does a DELETE of a key that the log has only in quotes. Stripping them would part keys that logs and ledgers hold.
- **Test.** `outcomes/test_key_in_quotes_is_refused.py`.
- **A wrong guess.** Refusing every key that starts with a quote broke two tests of odd keys, which are no such strings.
