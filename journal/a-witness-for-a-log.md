# A witness for a log

## The problem

A disk that goes back to a snapshot takes back all that could show it. [The rule that silence counts only within its run](a-disk-that-went-back.md) left five conditions in the manual, and four expected failures ([RB-2](bugs/rb-2-limits-of-a-rolled-back-payer.md)).

## The design

**The position of each commit leaves the machine before anything is done on its strength, and a log must have every record that a replica has heard of.** [The protocol's page](../docs/reference/protocol/witness.md) has the messages.

| Part | Where | Why so |
| --- | --- | --- |
| A mark is a record of the replicas' store | `store/src/mark.rs` | Newest wins, majorities, catching up after a lost disk and expiry were there already |
| It is signed with a key from the log's secret | The same | A host's connection proves nothing. A forged mark would give a log a new id, or stop it |
| It has the record's digest | `log/witness/mod.rs` | A log that went back and ran on unwitnessed uses the same numbers again |
| The writer sends it between a commit's sync and the tag's | `log/writer.rs` | After the sync, so that no crash looks like a rollback. Before the tag, so that it has that sync's time to arrive |
| No mark is sent on a connection before a majority's has been compared | `log/witness/links.rs` | A later one would replace the evidence |
| A log that is behind at its start takes a new id | `commands/gateway/lone.rs` | It is the one treatment that is known to be safe. One that hears later exits |

The replicas can prove that a log went back, but not that it did not. So the rule of the run stays, and the witness only adds refusals.
