# The door: busy always gets out

## The problem

Every full-size run had replies after their promised second ([KN-4](bugs/kn-4-late-replies.md)). They spent 98% of that time waiting for a processor.
One thread verified, signed, and kept the deadlines. It has to rank below payments, and there a step of 3 ms can take a second. No margin helps against that.
The lab also set the ranks, so a deployed replica yielded to nobody, and in the lab cores' replicas outranked most hosts.

## The design

The main thread, the **door**, owns the sockets and notes when each question is due. The **worker** runs the replica, 10 steps of niceness lower.
If its reply has not come 0.2 s before the limit, the door says busy, and drops the reply when it comes. The worker makes one turn for each call,
so the door gets the replica between any two turns, and while the worker still waits to be run. It uses that time for link states, reports and heartbeats.

Gone are the looks at deadlines between steps, and the wider margin after a start or new keys. Margins now follow the door's waits, not the worker's.

## The allocator is a lock

The first version still had doors stand for over a second. They took no lock of ours. But each thread frees what the other has allocated,
and the C library then locks that block's arena. Separate arenas do not end it: freed blocks pass through a thread's cache, and growing one locks its old arena.
That is our reading of the allocator; the figures show only that another one ends most of it.

| Heap | 100 members on 3 cores, new keys: door's turns over 0.5 s | Longest | Full-size `transit-rollover.yaml`: late replies | By at most | Memory of the lab |
| --- | --- | --- | --- | --- | --- |
| The C library's, one arena | 60 | 1,849 ms | | | |
| An arena for each thread | 34 | 1,166 ms | 173 | 1,479 ms | 23.3 GiB |
| **mimalloc** | 1 | 593 ms | 3 | 28 ms | 27.6 GiB |

Each is one run, and all had collapsed. The full-size run with arenas also had the busier host. mimalloc [was turned down](cold-caches.md) for all processes, so only replicas turn to it.
These runs did not yet have each thread return its free pages every 5 s. Its feature `no_thp` would switch huge pages off in routers too, so the replica does that for itself.

## A low rank, and short turns

A test that allows 2 s for a payment after a repair took 2.3 s once, beside a build. Unloaded, it took as long as before: 28 to 889 ms, against 33 to 907.
So the likely cause is the worker's rank, which small labs had been spared. Linux lets a thread that wakes wait in proportion to its slice and its niceness,
and since 6.12 it may ask for a shorter slice. Milliseconds for `tessa paths --fresh`, beside six busy loops on two shared cores, 20 tries each:

| Worker | Median | Longest |
| --- | --- | --- |
| One thread, at the process's rank | 38 | 48 |
| **10 steps lower** | 86; 73 | 237; 131 |
| The same, with a slice of 0.1 ms | 60; 53 | 76; 74 |
| With 0.3 ms | 61 | 79 |

But a crowded machine seems to lose by it. Four starts of 100 members ran side by side, on 3 cores each of a badly overloaded machine, and were cut off after 220 s:

| | Flows connected, of 48,000 | Late replies noted | By at most |
| --- | --- | --- | --- |
| One thread | 33,797 | 1,771 | 9,659 ms |
| **The door** | 43,716 | 85 | 1,410 ms |
| The door, and a slice of 0.3 ms | 15,252; 10,334 | 214; 163 | 1,593; 1,242 ms |

So [the patch](patches/worker-slice.patch) is not applied. The table also shows the door's limit: where threads of the routers' rank starve too, replies are still late.

## A starved asker

In that full-size run the checker counted 1,124 tries with "no reply in 2 s", beside those 3 late replies. Hosts had taken a busy out of their socket up to 8.6 s after asking.
That check is now made at the asker's socket: a replica is silent if the reply is found missing 2 s after the question was written.

Past capacity, with 72 members on 6 cores offered 400,000 messages a second, no reply was late in one run. 38 tries took over 2 s, and in none was the replica silent.
The single thread had no late reply there either. Nothing past capacity has been run at full size.

## Not chosen

- **A door for hosts only.** Other members' questions come in QUIC, so the door must own that too.
- **Link states wholly on the door.** They read the trust store and the shelves, which would have to be copied or locked. So news of a link still waits for a turn
  that the worker has begun. Reports that come late only make lookups partial or busy.
- **Whole replicas at a higher rank.** No late reply, but five times the unknown outcomes.
- **Lookups at the door's rank.** A stampede would then compete with routers.

## What followed from it

A host took any message for proof that its replica passes revocations on. A busy from the door proves no such thing, so it no longer counts.
QUIC's silence no longer shows a hung replica either, so the door closes callers' connections after 10 s.
