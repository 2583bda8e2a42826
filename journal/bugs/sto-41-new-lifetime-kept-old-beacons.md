# STO-41: After a change of lifetime a core could not replace its young beacons

- **Found by** an independent model tester.
- **Showed as** no payment through a core for up to 337 s, when `segment_lifetime_s` was changed and then its forwarding key.
- **Cause.** A beacon is backdated by what its lifetime lacks of a whole number of 337.5 s, and the later timestamp outranks. So one of
  2 hours lost against any of 6 hours that was under 225 s old.
- **Fix.** A beacon is backdated no further than the one that it replaces.
- **Cost.** Such a beacon lives up to 337 s longer than the setting says.
- **Test.** `a_core_replaces_its_young_beacons_after_a_change_of_their_lifetime`. The script held with and without its trigger, and is gone.
