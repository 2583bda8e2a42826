# STO-48: A repaired link was known only at its ends while the core had no replica

- **Found by** an independent model tester, in the fix of [STO-37](sto-37-repaired-link-behind-a-dead-core.md).
- **Showed as** "not sent" for 30 s and more after a link between two carriers was signed up.
- **Cause.** A member without a core only pulled link states from those that it reached, so those never heard its own. And
  the member below the link stopped flooding its children as soon as it had a way to the dead core again.
- **Fix.** A comparison mends both ends. A member floods its children also while none of its cores answers.
- **Test.** `a_links_return_spreads_from_its_ends_while_the_core_has_no_replica`.
