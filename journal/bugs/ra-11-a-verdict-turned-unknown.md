# RA-11: An acknowledged key was `unknown` again while a later record was synced

- **Found by** a model tester.
- **Showed as** 500 of 600 GETs `unknown`.
- **Cause.** A key whose newest record was not durable counted as open.
- **Fix.** A request that comes after a try's end waits for the disk, or gets 507.
- **Test.** `outcomes/test_verdict_stays_while_its_answer_is_logged.py`.
