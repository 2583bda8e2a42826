# UP-12: A payer that went back to 0.3 paid a stored message twice

- **Found by** a model tester.
- **Showed as** two POSTs of one key at one receiver.
- **Cause.** A plain message was filed under a random name only.
- **Fix.** Without a ledger, each step of it is noted under its key too, where offers and voids find it.
- **Test.** `upgrades/test_payer_that_goes_back_to_the_last_release_pays_once.py`.
- **Cost.** Two more records for a plain message with a key.
- **Left.** The other way round, a plain message is still POSTed whatever its key, as the manual says.
