# Flattening a message's path

## The problem

At the peak's load a message cost its two hosts 8.8 µs, against a floor of 3.0 and a target of 5. [Earlier rounds](cost-of-a-host.md) had found a flat profile, and gained little.
**The target is missed:** hosts now take 0.77 of what release 0.3 takes, which would be 6.8 µs on that scale.

On these virtual machines a line that is not in the core's own cache takes 180 to 220 ns, even from a set of 4 MiB. So a message's cost is mostly its misses that nothing overlaps.
Loads were prefetched already. **Stores were not, and they hide in a profile:** a store does not wait for its line, but the next atomic operation or copy of a structure does.
The hottest instructions were such copies, in functions that touch nothing cold.

## How it was measured

Labs of 30 members ran side by side on 12 cores, one variant each, at 70,000 messages a second and a fixed wait of 24 ms. That is each host's share of a million a second at full size.
Compilers filled the other cores, so only ratios count: release 0.3's hosts took 1.7 times those 8.8 µs. Like labs agree to about 2%, and each row is one run. The median delay was 59 to 60 ms.
The switches are in `patches/flat-switches.patch`, for 0dad6e5d. `X_WAIT` there fixes the wait.

## Hosts, each change by itself

| Change | µs with it; without | Gain | Kept |
| --- | --- | --- | --- |
| Keys stay expanded, and are prefetched with their session | 12.86; 13.75 | 6% | Yes. It takes 1.2 KB more at each end of a session |
| Received messages are cut from a few blocks that are used again | 12.43; 13.20 | 6% | Yes |
| The room of the next packet, event, body and note is prefetched | 14.15; 14.59 | 3% | Yes |
| The lab takes 16 events at a time, in place of all | 12.43; 12.64 | 2%, as much as the noise | Yes |
| All of those, and the next | 12.86; 15.26 | 16% | |
| A host prefetches its own tables on waking, as routers do | 12.43; 12.24 | None | No |
| The same for its stack | 13.98; 14.15 | None | No |
| Prefetching for writing (`prefetchw`) | 14.93; 14.15 | A loss | No |

**Keys.** An expanded key had [lost before](cold-caches.md), but then nothing prefetched it: the Rust wrapper of aws-lc hides its address. So the key now calls aws-lc's own interface,
in four unsafe calls, and a test holds it against the wrapper.

**Blocks.** An application that keeps one message keeps its block. So there are only eight, and while all are held, messages are allocated singly as before.

**A session was woken to ask for an acknowledgement that had come in the same receipt.** Those wake-ups are under 2% of the profile. Without them,
`many_flows_on_one_full_line_are_told_not_sent_and_recover` left 57 outcomes unknown, where it allows 23. I did not find why, so they stay.

## Routers, and the rest

These were separate builds, and some hold several changes.

| Change | Measured | Kept |
| --- | --- | --- |
| A packet's header and verdict stay in registers | Hot, in its first form: 103 ns a packet against 123. In an overloaded lab, nothing that showed | Yes |
| The C library keeps what a lab router's links free | Not alone. Routers have half the page faults of release 0.3's | Yes |
| The log of recent senders is prefetched; no prefetch loops by its address; the lab's notes are inlined, and their queue is touched before time 0 | Together, at 60,000 a second: routers 13.83 µs against 14.41, hosts 14.29 against 14.55 | Yes |
| Direct calls. The compiler sends 135,000 through a table that each process has its own copy of; I patched the program | Five runs: routers 0 to 4%, hosts 0 to 2%, replicas 1 to 5% | No: it takes a compiler flag that a `RUSTFLAGS` would drop |
| `lto = "fat"` with one code unit | Two runs: routers 5 and 7%, hosts 4 and 3%, replicas 14 and 11% | Yes, but not for the system tests: the build took 35 minutes with four jobs, where the usual one took 13 with ten |
| No address randomisation | Routers 4%, hosts 3% | No, [as before](cold-caches.md) |
| Routers' heaps in huge pages, and a larger cache of free blocks | None | No |

## All together

9875452c beside release 0.3, at each host's share of two million a second, with a fixed wait of 32 ms. The median delay was 57 to 58 ms in all six labs.
The first also has the new sender and the replicas' door. The floor is a bare relay with real sockets, receipts and ciphers; it was not run again.

| µs a message, three runs | 9875452c | Release 0.3 | Ratio | Release 0.3 over the floor, as measured earlier | So now |
| --- | --- | --- | --- | --- | --- |
| Hosts | 11.83, 11.24, 11.23 | 15.16, 14.58, 14.73 | 0.77 | 2.9 | 2.3 |
| Routers | 8.88, 8.63, 8.59 | 9.65, 9.34, 9.41 | 0.92 | 1.9 | 1.7 |
| Replicas, which a small lab asks for their metrics each second | 4.01, 3.90, 3.78 | 3.10, 3.03, 2.91 | **1.29** | | |

## The batching wait

Its rule stays. With 105 members on 12 cores, at 250,000 messages a second from a standing start, routers' waits were 48 ms at the first look, 0.2 s in, and 16 ms from 2 s on.
They then sank to 11 ms, and rose to 21 or 22 for a second at the cut and at its link states. That run kept every promise, with a median of 58 ms and 393 ms across the cut.
Release 0.3 refused 273,855 messages there, a few minutes earlier.

The gauge was wrong for such a lab, though: it read the idle time of the whole machine. Now it reads that of the cores which the node may run on.
Outside crowded labs the wait is still none, and nothing is read.

## Full size

**A million a second is not held, and no gain in capacity is shown.** These are single runs of `peak-cut` for 20 s, in this order, on 32 cores without AVX-512. None ran on the faster kind.

| Build; rate; seed | Refused; unknown | Across the cut, ms | Median; wait, ms | Cores of routers; hosts; replicas | Taken by other tenants, s |
| --- | --- | --- | --- | --- | --- |
| 6ca63e09; 650,000; 1 | **4.9 million; 272** | Tipped at the start | 299; 35 | 12.1; 13.0; 4.5 | 83 |
| 6ca63e09; 500,000; 2 | 0; 0. Every promise held | 556 | 71; 18.8 | 13.0; 10.5; 3.8 | 36 |
| Release 0.3; 650,000; 1 | **3.3 million; 965** | Tipped at the start | 299; not reported | 13.1; 13.5; 3.3 | 38 |

In the first, the machine took 433,000 page faults a second in the first 0.3 s, and never had more than a core spare. That start is the next thing to profile.

## What binds

**Hosts** run about 30,000 instructions a message (callgrind, without AVX-512), over a quarter of them in AES-GCM. None of our functions has 5% of them.

| Share of a host's time | |
| --- | --- |
| The sender, and the prefetching of its records: some 65 cache lines to send, and as many for the receipt | About 30% |
| The kernel | 13% |
| AES-GCM | 12% |
| The lab's load and checks | 9% |
| The receiver | 8% |
| Headers, copies, and all else | The rest |

The next third needs fewer records and packets for a message, as by one session for two hosts. That changes the wire, and was not built.

**Routers** spend 45% in `sendmmsg` and `recvmmsg`, which go by trains.

**What tips a full lab is 2 to 4 s after a cut.** Two runs of that lab before hosts held back new payments had 1,076 ms there, and, under a profiler, a collapse.
In the second, replicas took twice their cores. Hosts spent 13% of their time having new huge pages cleared, and about as much on comparing paths.
Letting a lab host's heap grow in small pages after time 0 has not been tried.

## Wrong guesses

- **"A lab of four members shows the cost with warm caches."** It had the same profile. The last-level cache does next to nothing for a virtual machine among others.
- **"Hosts gain from prefetching on waking, as routers do."** They did not.
