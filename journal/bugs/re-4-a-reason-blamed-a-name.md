# RE-4: A payment by address was told that its name had changed

- **Found by** a model tester.
- **Showed as** that reason for 187 keys, in 37 of 41 runs of a record.
- **Cause.** The library has one text for a withdrawal, and the gateway withdraws for three causes.
- **Fix.** The gateway gives its own words when it has given the offer up itself.
- **Test.** `test_reason_of_a_payment_by_address_blames_no_name`.
