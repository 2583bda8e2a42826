# TR-43: Keys that were retired before a rollover lost their 6 s

- **Found by** an independent model tester of an attempt at [KN-11](kn-11-paths-outlived-their-trust.md). No release has it.
- **Showed as** payments refused from the grace's end on, while the payer's replica was paused.
- **Cause.** That attempt took a key for a thief's if another of its member had a chain under both roots. After `retire`, the next key has.
- **Fix.** The attempt is undone.
- **Cost.** Paths that a root's thief has signed keep their 6 s, as before.
- **Test.** `tests/system/certificates/test_keys_retired_before_a_rollover_keep_their_paths.py`.
