# What is left of the peak on one machine

## The problem

A million messages a second held on some 32-core machines and tipped others over. The same binary is ready
after 28 s on one, 43 s on another, and 58 s on the first when other tenants are busy. So we looked for
whatever cores could still be had, and for what a cut costs when few are spare.

A profile at 1,500,000 a second (022150e, the fast machine) had hosts at 13 cores and 7 idle. For 0.5 s after
the cut, hosts took 17 to 21 and none was idle. Core routers then got 0 or 1 ms of CPU in some slots of 50 ms.
That run had twice the link-down notices of one at a million, and its slowest messages had moved from one cut
link to the other. Our reading is that starved routers drew false notices onto the good detours.

Two runs of a build with added logging collapsed, at 1,400,000 and 1,200,000 a second, while other work or other tenants
had slowed the fast machine. So they did not show why those messages got no timely notice, and the reading stays unconfirmed.

## The rounds

"Side by side" is 105 members at 250,000 messages a second, with the variants running at the same time.

| Round | Measured | Gain in cores | Kept |
| --- | --- | --- | --- |
| 1. Hosts: a path that cannot win is not diagnosed; timers are scanned, not heaped; more is prefetched (`860aa53`) | Side by side, one run on a full machine: hosts 3.07 cores against 3.49, and 7,300 resent against 24,917. At full size and far past capacity, three alternated runs refused 4.5 to 5.7 million against 4.4 to 9.3 | 7%; none that shows in overload | Yes |
| 2. Link-time optimisation with one code unit | The same run: 7.45 cores against 7.41. The build took 7 minutes on 8 busy cores | None | No |
| 3. Busy routers gather eight times as much before they shorten their wait | Full size, 700,000 a second, switched every 2 s in an overloaded run. Routers +1 to -12%, hosts -5 to +27% | About none | No: it also needs larger socket buffers than Linux gives by default |
| 4. No log of recent senders; quick keepalives half as often | The same run, to see what they cost at most: routers -9 to +7% | None | No |
| 5. Leaf routers and hosts four or five steps of niceness further back; routers with a 1 ms time slice | See below | None in delay | No |
| A change of design: receipts gather for 30 ms (`5154ed0`, removed in `b68b056`) | Side by side, three seeds: 5 to 7% fewer packets; 7.29, 11.58 and 11.73 cores against 7.64, 11.69 and 12.10 | 1 to 4.6% | No: every acknowledgement pays for it |

Rounds 2 to 5 were build flags, local patches and `sched_setattr` from outside, so they have no commit.

**Round 1.** Of the 5.5 cores that hosts added at the cut, about 2.4 went on asking, for each of 32 paths and each
copy of each resend, how many faults its soundness would need. Faults only add to a price, so the question can wait until
a path might win. Nearly every timer is cancelled, and the heap still paid to drop each.

**Round 5.** Full size at 850,000 a second on the slower machine, four runs of eight cuts, each cut under the next variant.
Nothing was refused. The slowest message due from 0.2 s before a cut to 1 s after it, in ms:

| Scheduling | Least | Median | Most |
| --- | --- | --- | --- |
| As it is | 310 | 399 | 599 |
| Further back | 342 | 389 | 1,069 |
| Short slices | 292 | 429 | 629 |
| Both | 288 | 412 | 788 |

**Ciphers.** Expanding an AES-GCM key costs 120 of the 240 ns that sealing 290 bytes takes, four times a message.
`ring` took 270 ns and ChaCha20-Poly1305 300, so neither was tried in the lab.

## What binds

Memory latency, and the kernel's work for each datagram. Over half of a router's time is the kernel's, and no
line of its own has 2% of it. A host's time is spread over some fifty functions, most of them waiting for a first
touch of a session or a buffer. Both prices follow the other tenants: hosts paid 9 µs a message in one run, and 17 in an overloaded one half an hour later.

Across a cut the delay is about three trips, and a trip is set by the [batching wait](batching.md) that the machine
can afford. With 850,000 a second on the slower machine, the longest delay before any cut is already 180 to 300 ms.

## Wrong guesses

- **"Routers starve at a cut, so rank them higher."** They do starve, but no ranking that an ordinary user may set changed the delay.
- **"Core routers waste their time on small batches."** Their wait is cut short at 512 packets, which is ten a datagram.
  Lifting that saved the routers a little, which hosts then spent.
