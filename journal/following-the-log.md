# The log is the only audit record

`--audit FILE` had the gateway copy its log's lines to a file that others rotate, restore and fill. That took 550 lines, and a sweep over every system call.
It still repeated lines ([GW-9](bugs/gw-9-rotation-and-crash.md), [OR-3](bugs/or-3-a-restored-log-repeats-a-verdict.md)), and GW-9 has a proof that it must: the writer cannot know what a file that has gone received.
The reader does know. So now it says where it is, and `tessa gateway audit --follow --after POSITION` goes on from there, in a process of its own.

## What a position is

| Option | Why not |
| --- | --- |
| The line's `id`: the log's id and the record's number | A disk that goes back to a snapshot keeps the id and uses the numbers again. Once the log has grown, the follower skips lines in silence |
| Those, and a hash chained over all records | It needs a new frame format, or a reading from the first record, which may be in an archive |
| Those, and a digest of the record | A stored or open key can have the very same record in both histories |
| **Those, and a digest of the record with its time of writing** | Chosen. It needs nothing new on disk, so it holds for logs of 0.4 |

The time was a trap. A start writes the last group of records again, as does a failed sync, and gave them a new time. A follower that had printed one would have been refused after any kill. They now keep their time.

The id in a position is the log's at the time of reading, not the record's. So a restore is refused even if the copy has the record, since the original may have had later lines. The refusal then names the position to go on from.

The follower reads only as far as the tag calls durable. It keeps no file open, and finds its last record again at each look, so it notices a folder that is replaced under it.

`GET /v1/outcomes` followed the log by number, with the same fault. It now gives and takes a position too. A number was first left as 0.4 documents it, and so still skipped outcomes after a rollback. It now counts only with the id of the present run, like a log's silence. Refusing every number would be plainer, but only a number leads past a file that was moved away.

## What it costs

The gateway no longer keeps a segment under its name until it is copied. A follower that is behind by over `--keep` can find its files moved away, and stops with their numbers. One that is started anew needs the file of its last line too, since that is its evidence.
`/health` says nothing about a follower.

5,000,000 payments, in 10,000,000 records and 3.1 GB, in memory. The machine's 32 cores had a load of 70 to 100, so these are seconds of processor time, in three alternating runs.

| Command | Time |
| --- | --- |
| All lines, by 7ac72b3e | 45.0, 42.0, 32.3 |
| All lines | 46.1, 38.2, 33.2 |
| `--after start`, with positions | 50.8, 39.2, 38.3, in 17 MB |
| `--after` the last line but one | 0.006 each |
| `--follow` on an idle log | 0.01 in 10 s |

That is 100,000 lines a second or more, against the 12,000 payments that a gateway takes.

## Only paths that are known (KN-18)

The record before an offer had the paths of the receiver's last message, as a guess that spared a third record. After a crash the line gave that guess, marked `estimated`, and it could name a network that the payment never crossed.

| Option | Why not |
| --- | --- |
| Log each path before it is taken | A third record and a sync for every payment, and a failover cannot wait for a disk |
| Print no paths or networks in an `estimated` line | It hides what is known: an unusual path, and the networks that the receiver has named |
| **Keep the guess in memory** | Chosen. It still decides which path needs a record at once, and never reaches the disk |

After a kill a line so has its networks, but mostly no `paths`, where 0.4 mostly guessed them right. In older records guess and fact cannot be told apart, so their estimates are read as empty.

## Verdicts at second hand (GW-100)

The first plan was to mark a verdict that only a void had brought. That misses the commonest case: an offer that is repeated at a second instance after the first fell silent. A ledger's reply does not say that it is a repeat. The payer knows, so an offer now says whether an earlier one may have been taken.
Of a try's lines at the instances of a ledger, at most one lacks `second_hand`. That does not hold for a payer on 0.4, or for one key that two logs have paid. And a marked line can be the only one, so payments are still counted by member and key.

## Earlier files

0.2 and 0.3 had no other record, and a crash left their last lines in `FILE.wal`. The gateway used to repair the file. `--file` now prints both and changes neither.
