# STO-16: A gatherer without a majority blocked lookups between other cores' members

- **Found by** an independent model tester.
- **Showed as** no path between two members, neither of them below the core that had lost two replicas.
- **Cause.** A core gathered a set by itself only if the gatherer was silent or had nothing.
- **Fix.** It does so too once the gatherer says that it is stale, or refuses.
- **Test.** `a_gatherer_without_a_majority_is_done_without`.
