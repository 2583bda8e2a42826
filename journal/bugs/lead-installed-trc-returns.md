# A TRC that was installed by hand stays trusted after its removal (no bug)

- **Found by** an independent model tester, as a lead.
- **Why it stays.** A replica keeps every TRC in its store, and its siblings share it, so that a folder from a backup loses no domain. A missing file cannot be told
  from such a folder. Trust in a domain ends by `withdraw`. Hosts take no domain on a replica's word, so one whose folder lacks the TRC accepts none of its payments.
- **Changed.** joining.md says so.
