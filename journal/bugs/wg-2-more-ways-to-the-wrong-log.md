# WG-2, WG-3, WG-6, WG-8: More ways to the wrong log, and a note that stopped a start

- **Found by** a model tester of the second fix of [LG-2](lg-2-successor-began-an-empty-log.md).
- **Showed as** `not_sent` for a paid key, from the original of a moved log when `--state` was left out (WG-2), and from a successor with a mistyped `--state` that started just before the last gateway stopped (WG-3).
  Another user's note gave "Permission denied" (WG-6).
- **Cause.** The notes were read only if no log fitted, and only before the wait for the sockets.
- **Fix.** A log is refused if another fits too that names it as replaced. The check for a new log is made once the sockets are taken, and no longer excuses a busy log: at first it did, and took one whose gateway was exiting for another's. Notes that only another user may read are passed over.
- **A wrong guess.** At first only a copy counted, which missed a log that `--new-log` had begun (WG-8, `gateway_log/test_log_that_a_new_one_replaced_is_not_taken.py`).
- **Another.** Then any fitting log with a later id counted. A further model tester had a sound gateway refused for taking over a retired one's port (WR-1), and the stale log taken after a fast clock (WR-2).
  A head now lists the ids that it replaces, and no clock is asked. The tests are `gateway_log/test_another_gateways_log_replaces_none.py` and `gateway_log/test_latest_log_is_known_whatever_the_clock.py`.
  A copy that an earlier build renamed is known by its secret (WR-3, `a_copy_that_an_earlier_release_renamed_has_replaced_its_original_and_no_other`).
- **Test.** `gateway_log/test_replaced_log_is_not_taken_again.py` and `gateway_log/test_another_users_note_stops_no_start.py`.
- **Limit.** The copy must be readable. With `--state` left out and its disk not mounted, the original was taken, until [KO-5](ko-5-trial-log-taken-after-an-upgrade.md).
