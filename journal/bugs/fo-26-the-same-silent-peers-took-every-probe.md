# FO-26: The same silent peers took every probe

- **Found by** an independent model tester.
- **Showed as** no packet for 20 s to one of 30 dead receivers, after it had started again. The fix of [KN-4](kn-4-overload-ends-unknown.md) had caused it.
- **Cause.** Silent peers asked for their budget at fixed intervals, and it refilled at fixed intervals, so the same ones always came first.
- **Fix.** They wait in line. A host that hears from nobody still probes only 12 a second.
- **Test.** `each_of_many_silent_peers_has_its_turn`.
