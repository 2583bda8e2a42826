# TR-45: Nine forged chains defeated the fix of TR-44

- **Found by** an independent model tester.
- **Showed as** a member that got no certificate after its domain's stolen root was replaced, until the CA was reloaded. 0.2 does the same.
- **Cause.** The CA passed over a thief's chains only while it held one for the register's own key. A store keeps 8 chains of a member, and drops
  the first to end, which is the honest one. That one also runs out, since the CA stops renewing at the first forged chain.
- **Fix.** That condition is gone: what a root has certified says nothing about the register once a TRC with no grace has dropped that root, whatever TRCs follow.
- **Not chosen.** To keep the honest chain: a store cannot tell which it is, and it would still run out.
- **Cost.** A CA whose register really is out of date, and whose alarm nobody has answered, certifies the former key again after such a rollover, unless that key is revoked or another CA is first.
- **Left.** [TR-46](tr-46-thief-certifies-a-next-key.md).
- **Test.** `what_a_stolen_root_certified_holds_nobody_up_once_it_is_replaced` and `a_replaced_roots_chain_shows_a_register_to_be_old_unless_that_root_had_no_grace`, which failed without the fix.
