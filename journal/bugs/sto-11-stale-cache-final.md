# STO-11: A stale cache made a policy refusal final

- **Found by** an independent model tester.
- **Showed as** "the policy forbids every path" for 30 s after a permitted segment had been saved.
- **Cause.** A route made its refusal final from sets of any age, and then looked again only every 8 s.
- **Fix.** Before any final refusal the sets are read again at their sources. After it, parked questions watch them, for
  a policy too.
- **Cost.** One more lookup before a final refusal, and a parked question for each set of a refused route.
- **Test.** `a_cached_set_makes_no_refusal_final`.
