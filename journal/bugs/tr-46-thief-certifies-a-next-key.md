# TR-46, TR-48: A thief moves a member to its next key, and that outlasts the runbook

- **Found by** independent model testers: with a root's key (TR-46), and with a CA replica's folder (TR-48). 0.2 does the same.
- **Shows as** a member that cannot pay once the root is replaced or the CA's key revoked, and raises an alarm. With an export and a reload it paid again.
  The alarm used to ask for `--next`, which fails if the thief has chosen the member's last key.
- **Cause.** A CA leaves behind the keys ahead of any that has a chain, since another CA may have retired them. The thief needs only the next key's public half.
- **Tried, and undone.** At a TRC with no grace the CA went back to its register as it was read, for each member whose listed key still had a chain.
  That ended TR-46 and caused [TR-47](tr-47-ca-went-back-to-retired-keys.md), which is worse.
- **Why no rule of the CA alone can do.** It holds the same register and chains after a theft as after its own restore, and the right key differs.
  Certifying both would revive a retired key, which the root's replacement is meant to end. Only the member knows.
- **Fix.** A member announces the key that it uses, signed by that key, and neighbours pass that up to the CAs. A CA notes which chains moved it on. Once those
  are discredited, and for 3 s no later key is announced and no other CA stands by one, it goes back. A member of 0.3 announces nothing, and is treated as before.
- **Not chosen.**
  - To move on only by announcements, never by chains. A CA that was not told of a `retire` would then go on renewing the retired key of every member on 0.3.
  - To make announcements trust material that floods and is stored. Neighbours on 0.3 would never reach equal digests, and every host would hold 420 more pieces.
  - To let a CA's newest chain decide, with no announcement. A restored CA that issued once while cut off would then keep a retired key alive for good.
  - To issue nothing for the later key while waiting. The domain's new roots are held back until every member has a chain, so everybody would wait for each member of 0.3.
- **Failed first.** The unit tests passed and TR-48's script did not: the runbook reloads the CA just after the revocation, the forged chain was gone by then, and
  the CA's own chain for the next key looked like good evidence. What it has noted now outlasts a reload, and in `data/NAME/moves` a restart.
  It cannot be in the store, which takes back no discredited chain.
- **Tried later, and undone.** While only a revoked CA key speaks for the later key, the CA certified nothing for 6 s, so that no chain of its own would mislead it after the loss of its disk.
  `a_ca_whose_register_is_behind_revives_no_retired_key` failed: a member that does use the later key, and cannot announce, had no certificate for that time.
- **Not tried.** To have `retire` also revoke. A revocation ends the key's segments at once, so it must wait until the member has moved, and a CA's replica has no root's key to do it then.
- **Measured.** Three members on real processes: the bank paid 5 s after the new TRC, and 5 s after the revocation. With 0.3 it had not after 24 s.
- **Then, two more fixes.**
  - A CA that lost its disk within those 3 s took its own chain for the next key as evidence. The doubt now travels in that chain: its serial number marks it as provisional, and no CA believes such a one.
    That alone would let a retired key's thief take a restored CA back for three days, so a usual chain follows as soon as the member announces the later key. An extension would be plainer, but the project has no object identifier.
  - A CA that was never told of a `retire` certified that key if it started cut off with an empty disk, since it waited only 5 s for a neighbour. But what it issues while cut off can reach nobody.
    It now certifies no other member until a neighbour has made an offer, and the 5 s count from then. This costs a round trip when its links return.
    The first form of that stopped two kinds of CA for good, as existing tests showed. A standby calls no neighbour, so it goes by a link that is up. And a speaker may get no offer, since neighbours call any replica
    and an equal digest gets no answer. Until it has had one, it now sends a digest that equals none. [A tester found two more gaps](wt-11-what-a-ca-takes-for-news.md).
- **Left.** A CA whose first neighbour knows as little as it does, or that starts after all chains of a member have expired, goes by its register: no running process that it can reach knows better.
  A CA behind a parent on 0.3 stays on the next key; the alarm and `export` then work as before.
  Where a CA's register is behind, its root is replaced with no grace, and the member is silent, whoever has the member's retired and unrevoked key can have it certified until the member announces.
- **Test.** `tests/system/certificates/test_member_recovers_from_a_stolen_root_key.py`, `tests/system/certificates/test_member_recovers_from_a_stolen_ca_key.py`, `tests/system/certificates/test_member_recovers_from_a_stolen_ca_key_while_the_ca_restarts.py`, `tests/system/certificates/test_member_recovers_from_a_stolen_ca_key_while_the_ca_loses_its_disk.py` and `tests/system/certificates/test_cut_off_ca_certifies_no_retired_key.py`, which fail on 0.3, and `a_stolen_root_or_ca_key_moves_no_member_on_to_its_next_key`, which replaces the two expected failures.
  `a_ca_whose_register_is_behind_revives_no_retired_key` now also has the retired key announce itself.
