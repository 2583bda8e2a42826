# A witness could hold up commits, and worked for replicas that were down

- **Found by** a model that read the code. No run had shown it.
- **Causes.** `Links::hear` read on for as long as a replica sent `refused` or other logs' marks, with the lock that each commit needs. The log's own marks kept the thread from the other replicas.
  Each commit was signed even if no replica was to be told. And while one was down, the member's folder was read and parsed four times a second.
- **Fixes.** A replica may send only the answers that it owes: two for an `ask`, one for a `save`. One more closes the connection. A mark is signed when a replica first needs it. The folder is read when `topology.json` has changed.
- **Tests.** `a_replica_that_answers_more_than_it_was_asked_is_left`, `a_commit_is_signed_only_once_a_replica_is_to_be_told` and `the_members_folder_is_read_again_only_when_its_topology_has_changed`.
- **Cost and gain.** No cost. The gain was not timed: while a replica is up, each commit is signed as before.
