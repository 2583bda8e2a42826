# Administrative acts form a chain

## The problem

`export` merges decisions and TRC updates, and overwrites all else: the shared secrets, the CA's key, its register. From a restored folder it
put stolen secrets back (OP-90), enrolled an unenrolled member (OP-91), and let `retire` repeat an earlier step (OP-92), each with exit 0.
Earlier fixes had each added a check for one file (OP-42, OP-44, OP-49), and the runbook had a table of seven things that a backup may lack.

## The options

None was measured; they differ in what they notice.

| | Why, or why not |
| --- | --- |
| A counter, or the files' times | A restored folder that acts once has the same count as the machines, and a later time |
| A hash chain of descriptions | Notices everything, and mends nothing. The operator would still copy files by a table |
| A chain that each command writes | Misses `rm keys/master1.key`, which the runbooks do by hand, and all that 0.3 did |
| **A chain of how each topic stands, written by comparing the files with it** | Chosen. One rule covers commands, changes by hand, a crash between file and chain, and folders of 0.3 |

A topic is one secret, one member in the register, or the base TRC. An act holds the register's entry or the secret's fingerprint, so a
router's folder or a replica's `data/` is enough to bring a register back. A file that stands as it did before some act is *outdated*, and is never exported.
That also notices a backup that is unpacked over a newer folder.

The first acts of a folder from 0.3 have no time, so the same files give the same chain. A backup of 0.3 that lacks nothing is then not refused, and a read-only folder can be exported.

Decisions are not acts. They merge by themselves and other members hold them, and a ban must never wait for a `catch-up`. `revoke` also edited the register, which
every reader of it does anyway. That is deleted.

## Who notices

| Survives | Noticed by |
| --- | --- |
| The folder that is exported to | `export` |
| An earlier export, at its old path | Any command that acts, even off line. Without this, `retire` still reported success, and only the export after it refused |
| A running replica | Any command that acts and reaches it |
| A stopped replica's `data/` | That replica, when the stale folder has been copied over its own. It does not start: an alarm would leave it running on a stolen key |

## The configuration

A restore also brought back an old `topology.json` or `tessa.json`, with a removed link or an undrained one. Their digests are now topics too, with two differences.
An earlier state is never *outdated*, since operators take edits back, and edit on the machines. So a backup without a chain that is unpacked over the folder looks like
such an edit, and `export` can only say that the file goes back. And where both sides have edited, the machines' file holds: the restored folder's later edit began from an old one.
To keep the text in the act would let `data/` alone restore it, but would add the whole file to every machine's chain at each edit.

## Why acts are not signed, and not taken from the network

A machine could sign only with keys that its thief has too. A key for the own folder alone would be missing from the backups that matter most, those of 0.3.
So replicas only tell the id of their last act, on a port that proves nothing, and the worst that a liar can do is make a command refuse until it is stopped. Acts are taken only from
folders that the operator names or has exported to.

## Two folders that have both acted

A restored folder may act before anything notices. `catch-up` joins the two chains with an act that names both ends, so every machine's last act stays in it.
Replaying the own acts on top was rejected: their ids would change, and a replayed `retire` would move a member to a key that it has not been given.

The first idea was that the later act holds. But `retire --all` in the restored folder touches every member, and would have undone an unenrolment. So an unenrolment holds against
any other act, a key that either side has retired stays so, and a secret that either has replaced is not used. Only then does the later act hold.

## The seeded orders

`nothing_that_was_revoked_works_again_in_any_order_of_acts_and_restores` runs three members' real commands, routers and replicas, so that it can run on release 0.3's binary too
(`TESSA_UNDER_TEST`). A seed fixes the order of 20 steps, but not the keys or the timing. It sees a fault that lasts, and not one of a moment.

| Binary | Seeds | Failed |
| --- | --- | --- |
| 0.3 | 20 | 18: 7 retired keys enrolled again, 4 replaced secrets back, 2 unenrolments undone, a ban and a key's revocation lost, a revoked host paying, and 2 exports refused with no command to run |
| With the chain | 60 | 2 |
| With those mended | 1,000 | 3 |
| With those mended too | 400 | 0 |

One of the two was a fault: after `retire` and `unenrol`, approving the member's old request enrolled the retired key again, unless a chain for the next one was still about. The other was
the test's, which published an update through a replica that had not yet heard of the one before. At first an order also ended with members still banned, which hid what their hosts could do. It now ends by letting everybody back in.

The three had one shape: an act, SIGHUP, a kill within milliseconds, and a stale folder copied over the machine's. We first took that for the test's fault alone.
With each `fsync` delayed by 200 ms there were two causes. The replica ran with a new act while a thread was still saving it; it now waits for that, for a second at most.
And the test could kill a replica that had yet to read its folder, so that nothing knew the act; it now waits for the replica's verdict on the reload. With that wait and the slow disk,
8 runs of 8 failed before the replica's fix, and none after it.

## What an independent model tester found

Six faults, none of which the seeded orders could meet, since they use no folder of 0.3, damage no file and keep one copy of each folder.

| Fault | Now |
| --- | --- |
| Until a member's first export with a chain, a backup of 0.3 still put stolen secrets back | `export` refuses a folder without a chain that has a secret or an enrolment which the own chain has never known, unless its forwarding key is the own former one |
| `catch-up` took a spare machine's old secrets from 0.3 for the later ones | It passes over a folder whose forwarding key another has as its former one, and refuses if two differ otherwise |
| A machine's old backup, unpacked over its folder, left the chain in place, and the replica ran on stolen keys | A replica checks its files against its chain too |
| A fresh folder that caught up after a theft kept the stolen forwarding key as the former one | Only a folder that has itself kept a former key does that |
| Of two copies' CA keys, the later could never be exported | A key that the chain knows passes |
| A base TRC that was away for a moment counted as a reset, for good | Only a base TRC is recorded |

The first mends of the top two rows caused two lock-outs, which the same tester found. `catch-up` ignored every folder without a chain once another had one, so the CA's folder was never read
after the router's. And a replica's folder that a runbook had stripped of its keys passed for a router's that had dropped its former key.

## Cost

With 420 members, all retired once, the chain has 482 KB. With 50 exported folders at hand, on a busy machine, three runs each:

| Command | 0.3 | Now |
| --- | --- | --- |
| `export router` | 66 to 83 ms | 108 to 144 ms |
| `export ca` | 603 to 924 ms | 598 to 728 ms |
| `retire` | 63 to 82 ms | 118 to 128 ms |

A hung replica adds a second to each. The chain is never shortened.

## What is left

- With no machine and no exported folder left, the acts are lost. [Neighbours know what they gave up](deposits.md).
- The checks for a CA's key and for a later base stay, for folders that have no chain: hosts', and those that 0.3 exported.
- A router's whole backup passes [while no replica answers](bugs/op-94-router-on-replaced-secrets.md).
- Between two folders without a chain that are two replacements apart, `catch-up` takes the operator's word that the machine's is the newer.
