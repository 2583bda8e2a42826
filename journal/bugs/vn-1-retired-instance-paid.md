# VN-1: A payer that had been cut off paid a retired instance

- **Found by** a model tester.
- **Showed as** 1 to 16 payments to an instance that its member had retired 8 s before, as the payer's links returned.
- **Cause.** Only the payer checked a name. Its word covers what the root holders have, but a member confirms its own list.
- **Fix.** An offer says which name it was sent to. The receiver declines it without fresh word that the name lists that instance, unless its log has decided the key or its application has it.
- **Tests.** `test_retired_instance_is_not_paid_by_a_payer_that_was_away.py` and `test_receiver_checks_its_name.py`, in `tests/system/names`.
- **Cost.** A receiver with no word refuses a payer that has some. The loss of its own replicas is no such case, since it asks other members': the slowest payment across their kill took 0.06 s. An offer is about 35 bytes longer.
- **Traps.** A receiver that compared the list with its own address would decline everything behind a translated address, so the offer carries the one that the payer used. And one that resolved the name as a payer does would let another domain's claim stop a payer that has pinned the BIC, so it asks only its own domain.
- **A wrong guess.** The first test cut the receiver's only core off, and waited for its names to lapse. They never did, while the payer's replicas were in its reach.
- **Left.** The library's messages carry no name, so only their sender checks.
