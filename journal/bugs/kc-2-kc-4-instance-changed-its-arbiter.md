# KC-2, KC-4: An instance that changed its arbiter

A model tester found both. Each end had kept something about an arbiter, and used it for the next one at that address.

| Id | Showed as | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| KC-4 | `not_sent` for a booked key, once a gateway was pointed at the other site's ledger | Its log repeated the first ledger's void as the second's | A void counts only for the arbiter that made it. The operator's still bars any offer | `one_arbiters_void_is_not_repeated_as_another_ledgers` |
| KC-2 | A key stayed `unknown` until its payer restarted, though its ledger or log had come to another of its addresses | That address had named another arbiter, and got no void | While a key does not settle, such addresses are probed, and the try takes up what any payment has learnt | `outcomes/test_key_in_doubt_settles_where_its_arbiter_has_come.py` |

- **Not chosen.** Sending the void to every address in turn. Each wrong guess costs a pause of 3.2 s, so a key would no longer settle within 5 s of its arbiter's return.
- **Cost.** A describe to each such address, four times a second at most.
