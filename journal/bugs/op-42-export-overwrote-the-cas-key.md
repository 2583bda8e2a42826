# OP-42: `export ca` from a restored folder overwrote the only copy of the CA's working key

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** exit 0, and then a CA that could not issue, where the backup was from before a new root.
- **Cause.** A machine's CA key always counted as one that `keys --replace` had replaced.
- **Fix.** Each export leaves a certificate for the CA's key in the member's folder. A certified key for which that folder has none is newer than the folder, and the export is refused.
- **Not chosen.** Refusing whenever the new key cannot issue yet: that is the first step in replacing a root whose key is lost.
- **Cost.** Whoever deletes those certificates from the member's folder must move the machine's former key away by hand.
- **Test.** `a_cas_key_gives_way_to_its_successor_but_not_to_one_from_a_backup`, which failed without the fix.
