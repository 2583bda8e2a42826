# GA-14: A client could follow another's inherited key

- **Found by** a model tester.
- **Showed as** a follower being delivered, or its reason telling that key's outcome, in 3 of 3 runs.
- **Cause.** Only keys that both had a client were compared.
- **Fix.** A try records whether its client may follow keys that have none, by the rule that decides whose keys are its own.
- **Test.** `test_follower_of_an_inherited_key_is_not_sent`.
