# CLI-26: A denial behind a wider `+` never applied

- **Found by** an independent model tester, as a lead.
- **Showed as** `["+ 1", "- 1-ff00:0:110", "-"]` being taken, and allowing that network.
- **Cause.** The first match decides, and only an entry behind the default was seen to be in vain.
- **Fix.** A denial is refused if earlier entries match all that it does, in both directions, and one of them allows.
- **Cost.** Stock SCION takes such a list. Here its denial must move up, or go.
- **Test.** `a_denial_behind_a_wider_permission_is_refused`.
