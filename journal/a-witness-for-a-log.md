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

## The forms

The plan had two: a heartbeat, with waits for some rare records, and a wait in every commit. What was built is a heartbeat that beats at every commit. Bytes that have left the machine are as good a witness as an answer, unless they are lost, so no record needs a wait.
[The patch](patches/every-commit-waits-for-its-witness.patch), for be0468dc, has the other form and a switch for none.

`gateway_load --cores 1 --seconds 5 --rate 5000`, three times in turn, with three replicas a member. It was the test profile, on 4 cores of a machine whose load was near 100 and whose disk others shared. So only large differences count.

| | No witness | Told of each commit | Every commit waits |
| --- | --- | --- | --- |
| A lone payment, median, ms | 8.5; 28.5; 28.8 | 8.4; 30.1; 28.8 | 42.2; 48.1; 46.9 |
| Under load, median, ms | 81; 103; 126 | 59; 98; 36 | 199; 172; 162 |
| Acknowledged a second | 4,977; 4,899; 4,865 | 4,873; 4,877; 4,997 | 4,809; 4,786; 4,903 |
| Processor time of each replica in the whole run, s | 0.2 to 0.4 | 1.2 to 1.4 | 1.9 to 2.2 |

The wait costs 20 to 35 ms, since a replica commits every 20 ms at most. Nor is it exact, because it must end while the replicas are down.

With the logs on tmpfs, at 3,000 a second, commits are many and cheap, so the witness costs most:

| | No witness | Each mark a turn of the replica | Marks share a turn (kept) |
| --- | --- | --- | --- |
| A lone payment, median, ms | 2.9; 3.4; 4.3 | 4.2; 4.5; 4.8 | 4.1; 4.9; 5.1 |
| Under load, median, ms | 5.4; 3.6; 4.6 | 4.2; 9.8; 5.3 | 9.5; 11.3; 12.0 |
| Cores of the paying gateway | 0.68; 0.66; 0.71 | 0.73; 0.73; 0.77 | 0.76; 0.80; 0.78 |
| Processor time of each replica, s | 0.1 to 0.3 | 1.2 to 1.7 | 0.7 to 1.0 |

The last column was not run in turn with the others. It is of a later tree, and the machine's load was 119 against 48, so its delays cannot be compared. All of this wants a quiet machine.

## What it was seen to do

- The four expected failures of RB-2 pass, and so does RB-1's, when a witness is in reach.
- `test_outcomes_stay_true_before_witnesses.py`, with 100 s of load on five fresh seeds: 8,745 keys, 71 rollbacks with no option given, and 41 restores. 69 rollbacks were found out, and no rule was broken. The tree before it broke three rules on the one seed that it ran, with 8 invoices paid both ways.
  The record's operator was changed by the witness's author, so that is no independent check.

## What it costs in outcomes

**A rollback now costs what `--new-id` does.** Clients' ids get 421, and without a ledger a payment that the log has lost gets no outcome but from the operator.
Under three rollbacks at 200 payments a second, to instances with no ledger, the rule of the run had all 1,553 keys acknowledged. With the witness, the last DELETE of 1,526 of 1,527 got no outcome. That was before a copy told its own verdicts under its former id.
So the tests of the rule of the run, which demand those outcomes, now run with the witness cut off by a firewall rule. Nothing else in them has changed.

A snapshot from before a new id does not start without `--new-id`, since it cannot be told from the original of a moved log.

## Wrong guesses

- A replica that babbles was first read for as long as it sent, with the lock that each commit needs. On two cores `test_host_leaves_a_replica_that_babbles` then hung. Such a connection is now closed.
- A replica first took each mark in a full turn, which was half of its cost.
- A copy with the same `--listen` first replaced its original on any machine. A clone of a virtual machine would have stopped the live gateway.
- Tests let logs run that have been declared lost, to show that a ledger's void holds even so. Their host's folder now takes no notes.

## What is left, and the next steps

| Hole | Next step |
| --- | --- |
| The replicas were out of reach from the snapshot on, or went back too | None is exact. Have receivers return the highest position that they have seen, as a second witness |
| They are out of reach at the start, and the gateway acts before it hears | Hold commits while a connection is open and has had no `read`, for a few seconds at most |
| A process that is resumed from memory acts until it hears, within seconds. Whether it reuses nonces was not checked | Where the kernel reports a new VM generation, end all sessions and hold commits until a new `read` |
| `--lost-log` has no secret to sign with, so only the host's folder notes it | A second kind of mark, filed under the log's id and signed with the host's grant |
| A copy at other addresses ends its original only at its first `settle`, `resend` or DELETE for the former id, and only at the replicas | Have the keeper set `has_taken_over` then |
| Of two copies of one backup on two machines, the later does not end the earlier | `ask` for the original's key before its ending is sent, and end the copy that the answer names |
| A group's log has no marks but [the one that ends its founder's](bugs/tb-3-founder-runs-alone-again.md), and `--found` asks for none | Check the lone log before the founding. Then let the leader tell of committed positions |
| Any host of the member can fill the 16,384 places. Logs that have one keep it | Share them out by address |
| No alarm says that a log has no witness, since replicas of an earlier release would raise it | Add one on `tessa_gateway_log_unwitnessed` in the next release |

Not built: sparing a vouched restart its sweep, and dropping the tag and the stamps. Both need the witness to prove that a log is whole, which it cannot.
