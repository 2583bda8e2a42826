# AD-5, AD-5b, AD-5c: The next key signed what a thief had said

- **Found by** an independent model tester.
- **Showed as** payments by name acknowledged at the thief's choice of address after the runbook (AD-5), an honest host that stayed revoked (AD-5b), and a list forged with a stolen CA key that came back under the member's own (AD-5c).
- **Cause.** `pull` and `export` saved the network's word in the files that stand for the operator's. Reading showed two more ways: `name publish` adopted the rest of a thief's list, and all keys signed every held revocation while the member had no trusted chain.
- **Fix.** [The two are kept apart](../the-operators-word.md). A folder saves no list that none of its keys has signed.
- **Cost.** Two new kinds of file. A service that was published from another folder must be published again after a revocation.
- **Test.** `what_a_thief_does_before_each_step_ends_with_its_key` and `services_that_a_stolen_ca_has_forged_end_with_it_although_they_were_pulled`, which run the manual's text.
