# CP-10: A replica on an empty disk vouched for a dead link

- **Found by** a model tester.
- **Showed as** a revoked link back in every answer from 11 to 41 s after it died.
- **Cause.** A replica with no segments took its member for a new one for 30 s, and reported links that it had never seen as up, since no segment could name them. But others held such segments.
- **Fix.** That grace is deleted, so a link is vouched for only if it was seen up. Ending the grace at the first segment would have left a window, and sending no report would have kept a new member out of lookups for 30 s. It costs a new member two link states for links that take over 1.5 s to come up.
- **Test.** `tests/system/lookups/test_replica_on_an_empty_disk_vouches_for_no_dead_link.py`.
