# What a cold start costs

## The problem

From no keys to ready, `tessaline.topo` should take 30 s, 12 GiB and 2 idle cores, and `transit.topo` 60 s, 20 GiB and 3.
With [one budget](work-by-need.md) they took 43 to 59 s and 58 to 90 s. We counted time, work and memory by role.

## Time

`tessa lab run` with the flows of `peak-cut.yaml`, on 32 quiet cores, d60b773. `tessaline.topo` ran twice with each build and `transit.topo` once.
The machine's first run waited 8 s more for cold disks and is left out.

| Seconds | `tessaline` | With `lto = "fat"` | `transit` | With it |
| --- | --- | --- | --- | --- |
| Keys, folders, routers | 3.4 | 3.4, 3.5 | 3.8 | 3.5 |
| Beaconing, of which the last 4 to 7 s are nearly idle | 12.6 | 15.2, 12.3 | 25.1 | 21.2 |
| Hosts: all cores busy, then up to 5 s for the last routes | 28.2 | 27.5, 28.6 | 29.5 | 28.1 |
| Ready | 47 | 49, 47 | 61 | 56 |
| Processor seconds | 919 | 899, 903 | 1,413 | 1,304 |
| GiB; idle cores | 13.9; 2.5 | 13.5; 2.3, 2.7 | 17.0; 4.3 | 16.5; 3.3 |

**Processor time binds.** 900 s on 32 cores is 28 s with no wait at all. A profile of de849a6, on a busier machine, divides it so:

| `tessaline`, processor seconds | All | P-256 | X25519 | Kernel |
| --- | --- | --- | --- | --- |
| Until paths are ready: cores' replicas; other replicas; routers | 105; 136; 36 | 45; 40; 0 | | 16; 34; 24 |
| Then: hosts | 409 | 195 | 48 | 43 |
| Members' replicas | 228 | 139 | | 20 |
| Cores' replicas; routers | 87; 65 | 27; 0 | | 9; 40 |

A member looks up about 160 destinations. Its replica and then its host each check about 5,000 signatures, at 68 µs when both
threads of a core are busy. No prefix is checked twice in a process, and keys are already kept parsed.

| To check less, or faster | Outcome |
| --- | --- |
| Do not check the entry that a member has just signed | Kept (d60b773). A fifth of beaconing's checks in the simulator, but 1% of a start's |
| Another library: graviola | 56 µs a check at best, on a busy machine. aws-lc had been measured at 41 |
| The same again, graviola 0.4.6 beside aws-lc on one quiet core | 45.7 µs against 41.5, the best of 100 rounds of 200 checks |
| Intel's crypto_mb, eight checks at once | A trial took 14 µs a check, and gave 73,000 to 99,000 segments a second on six cores. Not kept: it was built outside cargo, and we found no crate that builds it. The crates for several checks at once that a search of crates' documentation found are for Ed25519 (`ed25519-simd`) and secp256k1 (`asmcrypto`). Some of our machines lack AVX-512 too |
| Tables for each signer's key, or eight checks at once with AVX-512 | Not built. aws-lc offers neither, and we write no cryptography |
| Verify only what a path uses | Not built. By their numbers, 32 paths for each route should use nearly all of an answer |
| Five down segments in place of eight | Not built. It would save about a fifth, and cost ways round failures |
| Let replicas pass segments on unchecked, or believe their siblings | No: promise 5 |

The budget makes beaconing's last seconds idle. Charging a beacon one check in place of two shortened them (kept). A burst of a whole
store would end them, but pools then fetch from choices that are still changing: in the simulator 14% more was signed on `tessaline` and 21% on `transit`,
where the processors are full anyway. That was a local patch.

Whole-program optimisation is off: it takes the release build from 76 s to 299 s.

## Memory

Heap profiles of one member's processes, and all processes' PSS, on `tessaline` (de849a6, 15.0 GiB).

| | Each | In all, GiB |
| --- | --- | --- |
| Looked-up segments, in the host and again in its replica | 3.3 MiB twice | 3 |
| A host's paths and sessions | 4.5 MiB | 2.2 |
| Every member's chain, in each replica and host | 0.8 MiB | 1.4 |
| Relocated pages of the program | 0.43 MiB | 1.1 |
| A host's receive buffer | 2 MiB | 1.0 |
| A router's send queues, at the size of their largest burst | 0.9 MiB | up to 0.8 |

The receive buffer was meant to be resident only where datagrams reach, but a host's heap is in huge pages. Mapped by itself, it
saves that GiB (2fa6ef8). The send queues are freed after a minute, which is too late for the peak.

## Idle cores

They are measured in the 2 s after the last lookup. Cores go on exchanging reports for 2 s after a demand, so the figure includes that:
on `transit` the cores' routers wake 20,000 times a second then, against 6,000 to 8,000 before the hosts start. Routers' keepalives and
replicas' heartbeats alone take about 2 cores on either topology. We changed neither.

## Wrong guesses

- **"Signatures are being checked twice."** They were not. The count is what the answers hold.

## The limit on segments a second

A segment of a catch-up has two signatures that are new, and each is checked once. Six cores at 41.5 µs a check allow 72,000 segments a second, with no time for anything else.
So 80,000 needs a faster library. A second search of crates' documentation found none for P-256.
