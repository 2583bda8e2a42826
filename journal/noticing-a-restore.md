# Noticing that a gateway's log was restored

A log that has gone back in time calls paid keys `not_sent`. `head` notices a copy by its own inode and birth time, but is written only every 5 s. A backup from within those, written over
the same files, was noticed only by an extended attribute on the folder. Model testers got past that on ramfs (LG-8) and with `rsync -X` (DR-9). Nor was it synced.

| Option | Why not |
| --- | --- |
| Refuse file systems without attributes | `rsync -X` sets them back on ext4 too |
| A mark outside the folder | The parent may be read-only, or be restored as well |
| `ctime`, which no tool can set | `chown -R`, a relabelling and a backup by hard links change it too. A false alarm gives up the stored messages |
| Replace `head` at each commit | Two more syncs, and a new file on a disk that may be full |
| Rename a file, with no sync | A power cut undoes the last renames, and a power cut is when people restore |
| Rename it before the segment's sync, to share that | A crash between the two looks exactly like a restore |
| **Rename a file after the segment's sync, and sync that** | Chosen |

A restore that deletes nothing leaves the newer name. One that deletes makes the older name anew, so the name has the file's own inode and birth time in it. The file has a folder to itself,
since `cp` and `rsync` complain of a name that vanishes between their listing and their copying. They still may, under load, as they may of the outbox's files.
A backup that lacks the tag is noticed too.

**Cost.** Each commit has two syncs in place of one. The median of 200 payments, one at a time, with both logs on one disk of a machine that was busy with builds,
in alternate runs: 5.7, 9.9 and 9.5 ms before; 13.3, 15.0 and 13.1 ms after. Throughput was not measured. Groups grow as commits slow down.

**Left.** A snapshot of the whole file system that is rolled back, which [a payer now outlasts](a-disk-that-went-back.md). And, by reading, a restore that deletes and writes in place, on a file system that has no birth times and reuses the inode.
