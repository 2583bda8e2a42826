# A checksummed log, not a database

## The problem

A replica holds every record in memory, verified and indexed, because every lookup reads them. The
disk is read once, at a start. It must make a batch durable cheaply, with 1,260 replicas sharing one
disk in the lab. We had meant to use redb.

## Both, measured

Commit 9516399 has both behind `cargo run --release -p tessa-store --example disk_formats DIR`. It
writes a cold start and three refreshes of every record, with one sync per batch, and the log compacts
once. redb 5 had a 1 MiB cache. Three alternating runs on ext4, while a full-size lab kept the
machine's 32 cores busy, so the times are rough; the bytes are not.

| Workload | Format | Time | CPU | Written |
| --- | --- | --- | --- | --- |
| One core: 3,000 records, 16 a commit | log | 0.40 to 0.46 s | 0.18 to 0.24 s | 24 MiB |
| | redb | 0.70 to 0.76 s | 0.40 to 0.43 s | 109 MiB |
| One core: 500 records, 1 a commit | log | 0.57 to 0.72 s | 0.25 to 0.32 s | 11 MiB |
| | redb | 0.48 to 0.71 s | 0.22 to 0.36 s | 62 MiB |
| 200 members at once: 520 records, 64 a commit | log | 0.75 to 0.95 s | 2.6 to 4.3 s | 722 MiB |
| | redb | 7.1 to 7.7 s | 64 to 78 s | 2,028 MiB |

Reading either back took about 10 ms at most. With single records the sync is everything, and redb was
a little quicker. We did not find out why it needs twenty times the CPU with 200 databases; they were
threads of one process here, which may overstate it.

## The choice

The log. Besides writing less, it is a byte string that the simulator can cut, roll back or damage
with no backend to fake, and the checker reads it with ten lines of its own.

What it costs us: compaction builds the whole file in memory (about 1 MB on a core of 100 members),
and damage loses everything after the bad frame. Catching up restores that, except with one replica,
where neighbours and registrants have to send it again.

There is no write buffer. Every change has a number, and a commit is whatever changed after the last
one that succeeded. A full disk therefore needs no queue and no bound: the next try simply has more.
