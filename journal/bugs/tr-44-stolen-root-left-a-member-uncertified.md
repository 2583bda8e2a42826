# TR-44: After a stolen root was replaced, a member in whose name the thief had certified a key got no certificate

- **Found by** a new test of the runbook for a root's key, which no test had run with `--grace 0s`.
- **Showed as** no payment from that member for all of 50 s. By the code it lasts until the CA's replicas are reloaded.
- **Cause.** A newest chain with an unknown key tells a CA that its register is from a backup, and it then renews nothing of that member. The thief's chain still
  counted for that, since its CA's member had a root in the new TRC.
- **Fix.** It does not count if its root was replaced with no grace. At first the register's own key needed a chain too: see [TR-45](tr-45-many-forged-chains.md).
- **Cost.** A register that really is out of date has the former key certified again after such a rollover.
- **Test.** `what_a_stolen_root_has_certified_does_not_survive_its_replacement`.
