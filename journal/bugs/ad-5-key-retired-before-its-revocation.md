# AD-5, the rest: A thief's word outlasted a key that was retired before it was revoked

- **Found by** the author of the [first fix](ad-5-runbook-signed-a-thiefs-word.md), and an independent model tester (VT-1).
- **Showed as** the thief's address still paid, and an honest host still revoked, after the stolen key's revocation.
- **Cause.** At a change of keys the next one signs all that the last has said, as it must. The copy did not say whose word it was.
- **Fix.** A copy names the keys that it has passed through, its *heritage*, and every holder ends it when one of those is revoked. That alone would undo the operator's own
  changes in a routine rollover. So the folder's next keys endorse what the operator publishes, as they sign its revocations of hosts, and a key takes over what it has endorsed with no heritage.
  A list that adopts services from elsewhere is worth no more than the one that it starts from.
- **Wrong guesses.** To name only the first key: the thief writes the header of its own list, and could name any. To give a copy of a revocation an id of its own: the last release computes
  ids itself, and would never reach equal digests. So the operator's revocation of the same host has the id of the thief's, and nobody would ask for it. A replica now sends on a better copy unasked,
  and compares holdings when it drops one.
- **Cost.** Up to 300 bytes in a list's header. What was published or revoked from a replica's folder, or by the last release and never exported, ends with a retired key's revocation, as it does with that of the key in use.
  Processes of the last release keep the thief's copy until the name is published again. A replica that was down when the better copy passed lacks that revocation for about a second after the key's.
- **Test.** `test_thiefs_services_end_although_its_key_was_retired_first.py`, which was an expected failure, `test_revoking_a_retired_key_ends_only_a_thiefs_word.py`, and
  `a_thiefs_revocation_ends_with_a_key_that_was_retired_first_unless_the_operator_has_said_it_too`.
