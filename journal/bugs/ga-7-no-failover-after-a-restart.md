# GA-7: After a restart, a payment did not go on to the second instance

- **Found by** a model tester.
- **Showed as** `not_sent` in 10 ms for 24 of 24 tries under an earlier id, beside a sound instance.
- **Cause.** The sweep had voided the try's deadline at the second instance, and only a stored message had another name to offer there.
- **Fix.** Such a try takes a name a millisecond past its own voids whenever it changes its arbiter, as a round does.
- **Cost.** The `deadline` of its `not_sent`, and a ledger's `Tessa-Deadline`, can be some milliseconds past the client's.
- **Test.** `test_earlier_id_goes_on_to_the_next_instance`.

The tester proposed a first name short of the deadline. An offer from before the rollback, under the deadline itself, could then still be taken at the second instance.
