# Beacon explosion: which beacons, and how often

## The problem

SCION's default signs its whole selection again for every link every 5 s, and spends one place in 20
on diversity. The questions were what that costs at our size, and whether its paths are worse.

## Both, measured

SCION's default was built with real entries and signatures in ff63011 and removed in cb2b5a9. It runs
in rounds, not in the replica, and two choices favour it: it drops beacons that re-enter a domain
before selecting, and it breaks ties by latency. Its rounds are alike from the sixth on, so its hourly
figures are one round times 720. Ours is the real replica in the simulator, one per member.

| 420 networks, 5,250 links | Default, each round | Default, 6 hours | Ours, cold start | Ours, first 6 hours |
| --- | --- | --- | --- | --- |
| Signatures made | 221,033 | 955 million | 135,819 | 265,947 |
| Signatures checked | 740,657 | 3,200 million | 460,944 | 698,842 |
| Bytes | 158 MiB | 666 GiB | 119 MiB | 375 MiB |

That is 3,600 times fewer signatures. Our checks include 216,720 of certificates; the default's none.

For resilience, each pair combines its best 50 paths, and counts as lost if some set of links cuts
them all while the topology still has a path. The search is exact.

| Pairs lost to 1, 2, 3 links | Default | Ours |
| --- | --- | --- |
| That topology, 10,000 drawn pairs | 0, 0, 4 | 0, 0, 0 |
| Twice the core and parent links, 10,000 pairs | 0, 133, 190 | 0, 0, 0 |
| 6 neighbours each, 10,000 pairs | 0, 18, 191 | 0, 0, 130 |
| 6 neighbours each, all 992 pairs of cores | 0, 78, 260 | 0, 0, 0 |

The guess was that the default would lose pairs to a single link. It never did, and on the main
topology it is nearly as good as ours: there the shortest paths are spread out anyway. It fails where
short paths bunch up, as over parallel links. Ours also keeps more (50 and 32 against 20), and this
comparison does not separate that from the way of choosing.

## Churn

A route that is held counts for 60% of its cost, and a pool settles for 250 ms. Even so 10,008 of
67,304 beacons were displaced during the cold start. Other values were not tried.

## Growth

`cargo run --release -p tessa-lab --example beaconing -- start TOPOLOGY`, one replica per member, on
`tessaline.topo` and on `lab topology --neighbours 25` with 2, 10 and 18 domains. One run each, with
rosters as in 733f918.

| Cold start, per member | 42 networks, 6 cores | 420, 32 | 1,300, 73 | 4,200, 172 |
| --- | --- | --- | --- | --- |
| Signatures made | 49 | 322 | 546 | 865 |
| Checked: segments | 103 | 578 | 1,015 | 1,749 |
| Checked: trust material | 31 | 167 | 394 | 1,117 |
| The same before rosters | 60 | 516 | 1,525 (75 cores) | Stopped at 35 GiB |
| KiB: beaconing; registration; trust | 24; 28; 40 | 240; 49; 361 | 477; 25; 1,044 | 855; 27; 3,248 |
| Memory, KiB | 323 | 1,733 | 3,797 | 9,447 |

The largest settled in 6 s of virtual time with no flaw, and took 38 GiB and 35 minutes of CPU.

Beaconing's growth is all in the cores, which must keep segments from every origin. In meshes of 10,
30 and 60 cores, each signed 857, 3,723 and 8,255 entries and stored 410, 1,414 and 2,918, and in the
10 and the 60 no pair could be parted by three links.

Checks of trust material grew with the members, and now grow with the cores, at 5 to 6.5 each: their
votes, CA certificates and [rosters](rekeying.md). **Its bytes and memory still grow with the members**,
by 0.8 KiB sent for each, since everybody holds every chain. Fetching chains on need was
built later, measured and left out: see [chains-on-need.md](chains-on-need.md).

## Verifying 50,000 a second: a miss

A replica with an empty store catches up on all 56,864 segments of the 420 networks, 4.19 entries
each. Remembering prefixes brings that to 2.00 signatures each, the least possible: a segment's last
two entries are its own.

| On 6 threads of an otherwise idle machine, 15 runs | Segments a second | Cores busy |
| --- | --- | --- |
| Hash on all threads, verify on all threads, then store (cb2b5a9) | 14,963 to 18,934 | 3.3 to 3.7 |
| One round of threads, storing meanwhile (9feb8d6) | 17,808 to 22,689 | 3.9 to 4.5 |

We blamed P-256 for that, and were only half right. Three other things bound it:

- **Each page looked through the whole list of wanted records**, on one thread. That is quadratic,
  and the largest serial part. Pages of 256 KiB also gave six threads too little to do (c067d2a).
- **Helper threads decoded the segments that were kept.** glibc grows such a thread's heap with one
  `mprotect` a page: 14,700 calls in one catch-up. Now the caller decodes ahead of them (051ccdc). We
  expected a gain and could not show one: 27,100 to 41,100 a second, against 29,500 to 34,000.
- **Each check parsed its key.** A thread now keeps 32 parsed keys. A segment's CPU went from 119-129 µs
  to 118-126, with a leaner encoder of the log in the same step.

| Alternating on a machine of its own, on a busy host; 15 runs each | Segments a second | Cores busy |
| --- | --- | --- |
| Before (07ee752) | 16,660 to 26,172 | 3.9 to 4.5 |
| After (051ccdc), now with frames to decode as well | 24,150 to 37,331 | 4.8 to 5.5 |

What is left is the library. Two checks are 72% of a profile, and take 86 µs at the very best of the
120 that the goal allows a segment; beside busy neighbours they take over 100. No other library is faster:

| One P-256 check, best of 30 batches of 200 | µs |
| --- | --- |
| aws-lc-rs 1.20, from the key's bytes | 44.4 |
| The same with a parsed key | 43.2 |
| ring 0.17 | 43.8 |
| graviola 0.4, from bytes; parsed | 49.4; 47.6 |

A table of multiples for each busy signer, or eight checks at once in AVX-512, should be several
times faster. None of these libraries offers either, and we write no curve arithmetic of our own.

### On a calm host

All of the above was measured beside other work. We then took the last serial step out of a batch:
each thread notes its good signatures itself, and keys are borrowed, not cloned (95533f5).

| A machine of its own (EPYC, family 25), 6 cores, alternating; 15 runs each | Segments a second | Median | Cores busy |
| --- | --- | --- | --- |
| Before (90dda6e) | 29,755 to 38,230 | 32,605 | 4.9 to 5.5 |
| After (95533f5) | 30,299 to 36,838 | 34,082 | 5.3 to 5.6 |

The difference is within the noise. A calm host was not what was missing: a segment takes about 160 µs
of CPU there, so even six cores that never idle would give 37,500. The benchmark now prints what the
library alone does on the same threads, which is the ceiling for any design that checks these signatures.
We tried two more libraries, on a busy family 26 machine: OpenSSL 3 took 55 µs and RustCrypto's `p256` 247,
against 45 for aws-lc-rs, 50 for ring and 61 for graviola. The input was not changed. Trusting a sibling's
word would reach any rate, but then one replica's fault would be all three's.
