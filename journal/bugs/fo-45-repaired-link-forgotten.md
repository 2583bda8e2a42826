# FO-45, FO-52: A route forgot a repaired link after two looks, and a lifted ban after one

- **Found by** an independent model tester of the fix for [FO-41](fo-41-link-repaired-after-new-keys.md). 0.2 has only FO-52.
- **Showed as** 8 of 8 hosts stalled by one paused router, long after a link's repair. Its new segment had come 40 s late, since a core's replica or a second link was down.
  The same came of a lifted ban (FO-52).
- **Cause.** A route forgot a lost link at the first answer after the repair, whether or not that had a path over it. With 20 paths it then rested for up to an hour.
- **Fix.** It keeps the link until a path crosses it, or for an hour. It looks again after about half the time that it has lacked the link, from 20 s to 5 minutes, and at each repair.
  The links of a banned member or a withdrawn domain count as lost too.
- **Cost.** About 20 lookups in that hour, for a route that no longer picks a link which it once had, and two for each other repair.
- **Tests.** Later beacons in `a_link_that_was_down_during_new_keys_is_looked_for_after_its_repair` and `a_member_is_looked_for_after_its_ban_is_lifted`, which failed without the fix.
