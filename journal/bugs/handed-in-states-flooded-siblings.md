# A host could flood its replica's siblings with link states

- **Found by** a developer, by reading the fix of [STO-45](sto-45-down-that-only-hosts-remember.md). Shown in the simulator only.
- **Showed as** 1,000 messages to each sibling for 1,000 copies of a record in the member's name, under an unknown key.
- **Cause.** Such a record is passed on so that the speaker replaces it. It costs no signature check, and so drew on no budget.
- **Fix.** It counts as one of the 20 forgeries a second. Good records were bounded already, at 50 a second for each signer.
- **Test.** `a_host_cannot_flood_a_replicas_siblings_with_link_states_under_an_unknown_key`, which failed without the fix.
