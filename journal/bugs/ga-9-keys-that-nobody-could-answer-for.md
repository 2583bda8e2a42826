# GA-9: Keys that no instance could answer for stayed `unknown` for good

- **Found by** a model tester.
- **Showed as** `unknown` after 30 s for a name that was never published, after a restart (A), and for a DELETE at a gateway with no application (B).
- **Cause.** A: a sweep took "no instance" for a hindrance. B: such a gateway named no arbiter.
- **Fix.** A: the sweep of a key that never had an instance ends if the BIC's owner lists no such service. B: it names its log to a void, and records that.
- **Test.** `test_name_that_leads_nowhere_settles_after_a_restart` and `test_void_settles_at_a_gateway_without_an_application`.

A first version took any name that leads nowhere for an answer. `test_name_that_leads_nowhere_proves_nothing` then had a booked key called `not_sent`, after a rollback and the withdrawal of its BIC.
So a key for a BIC that nobody has still needs the operator after a restart. A service that was unpublished since a rollback falls under the condition that the name still lists the key's instances.
