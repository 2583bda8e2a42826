# KN-11: Keys and paths outlived their trust

- **Found by** the project's own records.
- **Showed as** sessions that lasted 6 s and paths up to 10 s after a host knew better, and three figures for that in the manual.
- **Cause.** Those periods apply only to a replaced root; a ban, a revocation or a withdrawal never had them. But paths were
  judged 250 ms to 1 s after a withdrawal, or after a ban during a rollover, by a wait meant for batches of new certificates.
- **Fix.** A decision that takes trust away has every route judged in the same poll. The manual gives one figure.
- **Kept.** The 6 s after a root's replacement. Nothing tells an urgent rollover from a planned one with `--grace 0s`, and
  without them every route of the domain would stall until it had new segments. A stolen key is revoked as well.
- **Tried, and undone.** No such period for paths or sessions if the new TRC has no grace. That makes the expected failure pass, and breaks the brief's promise that a
  rollover stalls no payment, wherever first paths take over 3 s, as they do at full size. With 66 real members on a busy machine, one run each:

  | New keys with no grace | Longest delay | Without the 6 s |
  | --- | --- | --- |
  | No other fault; first paths in 1.8 s | 435 ms | 502 ms |
  | Another domain's replicas pause for 5 s | 451 ms | **3,083 ms** |

  Four tests failed too. In `a_sender_whose_nearest_cores_hang_gets_new_paths_from_another`, 20 routes had no path.
- **Narrowed.** The runbook for a stolen root keeps the members' keys. A member's own key then has a chain under both roots, which shows that no other key of
  it is waiting to be replaced. So what the thief has certified in its name gets no 6 s, from the moment that chain has come. It costs no stall.
- **Left.** The 6 s where a member's new chain is late, where the members' keys are replaced too, and for a member that the thief has made up. A host cannot tell
  those from a planned rollover whose news is late. Ending them stalls every payment of the domain, which the brief forbids; keeping them adds 6 s to a theft that
  has lasted until a quorum had signed. The stall is the worse.
- **Test.** `a_key_that_a_roots_thief_has_certified_gets_no_time_once_the_members_own_has_a_new_chain`. `a_ban_a_revocation_or_a_withdrawal_ends_paths_in_the_next_poll`.
  `no_path_outlives_a_root_that_was_replaced_without_grace` shows what is kept.
