# Where a name leads

Testers found ten bugs in payments by name that had one cause: new payments, stored ones, tries in doubt, missing answers and the library each worked out for themselves where a name leads, mostly once, at the start.

The plan was one function. There turned out to be three questions, which need different grounds.

| Question | Owner | Needs |
| --- | --- | --- |
| Where may this be offered now? | `Roll::destination`, and `Resolver::astray` for what is under way | Fresh word that the name lists the instance |
| May I take this? | `Resolver::vouches_for` | The same, from the receiver's own domain alone |
| Who may know what became of it? | `Roll::successors` | Only the bound member's last list. Each call names its arbiter, so a wrong guess costs a round trip |

Asking the third by the rule of the first is why a payment never settled after a move (RC-4b).

**Options, by argument only.**

- A change of names could wake each try that uses them, as [the draft](patches/one-resolver-uncompiled.patch) did. An offer to a ledger already looks for deputies every 250 ms, so one by name now does that even with one instance. That needs no new event.
- A try could log the instances that it learns. The former owner's list outlasts a restart without a change of format.
- A later deadline after a move could end the try and open another. If the first is in doubt, the second would wait in memory alone, after a 202. So the stored try changes its member instead, and its rounds keep the two apart as they do two sites.

**Costs.** Stored and bulk messages to one receiver are paced in a line for each name, and one for its addresses. A silent instance of a ledger can cost one needless offer to an instance of another ledger of that member, which declines it.
