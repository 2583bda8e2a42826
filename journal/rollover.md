# Rollover without a re-signing storm

## The problem

A segment is trusted only while each signer has a chain under an active TRC that covers the
segment's whole life. The reference CA starts a certificate when it issues it. After a rollover with
no grace, no new certificate then covers an older segment, even for the same key, and every segment
that touches the domain must be signed again while no path is trusted.

## The design

1. **Backdate** CA and member certificates by the longest segment life.
2. **No renewal request.** The CA certifies the keys in its register and floods the chains with the
   TRC. A request would need a trusted path and identity, and a rollover has just taken both away.
   Each member picks its own chain out of the flood, so one that slept through two rollovers needs
   no code of its own. The price: a CA renews for a vanished member until it is unenrolled.
3. **A changeover of 3 s.** A replaced TRC stays active that long even with no grace, since start
   times are whole seconds and clocks differ by two. The new chains arrive inside it.
4. **With new keys**, a segment whose signer has moved on is replaced at once, and endpoints fetch
   replacements before the old ones lapse.

## In the simulator

`cargo run --release -p tessa-lab --example rollover -- TOPOLOGY PEERS 1` runs the real replicas and
directories in virtual time, so it has link delays but no CPU time. Each figure is one run, of seed
1, over the 12 s after the rollover. "Untrusted" is the most routes with no trusted path at one
moment, and "stranded" the most with no path at all. The naive design is commit `8ed831e`, which
has neither backdating nor changeover. Ours is `411bdd9`.

420 networks (`tessaline.topo`), 20 peers a member, 8,400 routes:

| Keys | Design | Signatures made | Checked | Untrusted | Stranded | All under the new TRC |
| --- | --- | --- | --- | --- | --- | --- |
| Kept (90 members) | Naive | 155,402 | 517,145 | 1,772 | 1,409 | see below |
| | Backdating alone | 47 | 134,238 | 1,772 | 0 | 0.2 s |
| | Ours | 0 | 133,984 | 0 | 0 | 0.2 s |
| Replaced (110 members) | Ours, keeping the gap between replacements | 93,325 | 967,853 | 1,540 | 0 | 4.15 s |
| | Ours | 66,529 | 589,984 | 0 | 0 | 1.2 s |

60 networks (`lab topology --networks 60 --domains 3 --neighbours 10 --endpoints 1200`), 30 peers,
1,800 routes:

| Keys | Design | Signatures made | Checked | Untrusted | Stranded | All under the new TRC |
| --- | --- | --- | --- | --- | --- | --- |
| Kept | Naive | 1,929 | 22,893 | 391 | 391 | see below |
| | Backdating alone | 0 | 5,058 | 257 | 0 | 0.15 s |
| | Ours | 0 | 5,058 | 0 | 0 | 0.15 s |
| Replaced | Naive | 1,992 | 27,059 | 1,305 | 592 | not in 12 s |
| | Backdating alone | 5,095 | 42,569 | 1,148 | 0 | 1.2 s |
| | Ours, keeping the gap | 10,421 | 76,004 | 337 | 0 | 4.15 s |
| | Ours | 6,339 | 46,486 | 0 | 0 | 1.2 s |

The last column asks whether the new TRC vouches for a path's keys, not whether the certificates
cover its segments. For the naive design with kept keys it shows 0.2 s and means nothing; the
stranded routes tell what happened. The naive rows also run beaconing that was built for backdated
certificates, so a system built around them would do better than this.

With kept keys, what remains is one check of the TRC and of each new chain in each of 1,260
replicas, and 39 MB between members.

## What went wrong

- **We expected signing to bound a key replacement. A timer did.** A member waits 1 s between
  replacements of one segment. Each hop first fetched a beacon that still had an old key further up,
  and then sat out that second, so paths came in waves a second apart. Skipping the wait for
  superseded segments gave 1.2 s, with 29% fewer signatures.
- Also withholding superseded beacons from neighbours saved another 6% of signatures at 60 networks
  and no time. We left it out.
- In the first simulation, 37 routes never recovered. The model kept connections open under a
  replaced key, where the daemon closes them. The fault was in the model.
- Comparing holdings with neighbours scanned every chain each time, which was a fifth of an idle
  network's CPU time in the simulator. The digest is now kept until the store changes.

## Real processes

None of the above has CPU time in it, and at full size on one machine this design failed: with new
keys, 442,446 messages were refused. [rekeying.md](rekeying.md) has the diagnosis and the cure. The
same simulation of 420 networks after it (`29734f3`, but for the size of a batch):

| Keys | Signatures made | Checked by replicas | Untrusted | Stranded | All under the new TRC |
| --- | --- | --- | --- | --- | --- |
| Kept | 0 | 27,747 | 0 | 0 | 0.4 s |
| Replaced | 7,428 in 5 s, 22,692 in 12 s; more follow until 18 s | 207,555 | 0 | 0 | 1.9 s |

So what made real processes many times quicker made the simulation slower: all of it is waiting.
