# AD-18: A restore lost a domain that the operator had installed

- **Found by** an independent model tester.
- **Showed as** a new host that could not pay that domain, after `catch-up` had said "has every act".
- **Cause.** `catch-up` treated a machine's TRCs as a neighbour's, which count only if admitted.
- **Fix.** It installs those of domains on which the own has decided nothing, and prints their digests.
- **Cost.** None: it takes a machine's word for secrets already.
- **Test.** `catching_up_brings_back_a_domain_that_the_operator_had_installed`.
