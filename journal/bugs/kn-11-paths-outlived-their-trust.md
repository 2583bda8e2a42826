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
- **Tried too, and undone.** No 6 s for a key if another of its member has a chain under both roots. That also hit keys which had been retired shortly before
  ([TR-43](tr-43-retired-keys-lost-their-time.md)), and a thief can date his chain like one of those.
- **Which is worse.** A host cannot tell a thief's key from one whose replacement is late. Ending both stalls every payment of the domain, which the brief forbids.
  Keeping both adds 6 s to a theft that has lasted until a quorum had signed. The stall is the worse.
- **Why no rule at a host can do both.** When the TRC comes, an honest member whose new chain is late and a thief who will get none show the host the same: a chain under the old root, and no other.
  They differ only in what arrives later, so any wait that spares the one spares the other. An operator who knows the thief's keys can revoke them, which has no wait.
- **Not tried.** The new CA's roster could name the keys that it has retired, so that only those get the 6 s. But the period is needed most when that roster is late.
- **Test.** `a_ban_a_revocation_or_a_withdrawal_ends_paths_in_the_next_poll`.
  `no_path_outlives_a_root_that_was_replaced_without_grace` shows what is kept.
