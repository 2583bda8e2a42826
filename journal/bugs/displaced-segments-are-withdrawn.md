# A saved segment was withdrawn when a better one took its place

- **Found by** a model, comparing the brief with the manual. The brief keeps a segment until it expires or is revoked, and the manual counted this as a revocation.
- **Cause.** A member kept its share of the best routes, and withdrew the rest: 15% of all at a cold start, and after each repair those that stood in meanwhile. It also withdrew what a core held beyond its quota.
- **Fix.** Such a segment is retired: it is served and offered, and not renewed. A pool takes 32 beyond its share, and then only 16 ways round what all others cross, so no neighbour can fill it to keep the others out. At a core's quota new routes wait.
- **Tests.** `a_saved_segment_stays_when_a_better_one_takes_its_place`, `segments_that_stood_in_are_not_renewed_and_a_host_does_not_ask_for_that`, and the one in `pool/room.rs`.
  Two tests demanded the old rule: one now expects 40 segments after a repair, and not 32; the other counts a shortfall only below the share.
- **Cost.** Stores and offers are larger for up to a lifetime after a start or a repair. A full pool takes a faster route only as others expire. No full-size workload was run with it.

**Still withdrawn,** each for a cause: a segment that is void, that is behind a dead link, or whose signer's key is being replaced. A member that has lost all its disks also withdraws the segments that it lacks, if their core refuses its new ones.

## What failed

- [A first try](../patches/keep-displaced-segments.patch) never looked at a kept segment again, and gave its reserve to the fastest routes, which a lying neighbour can always supply.
- **Keeping a retired segment through its key's grace.** Hosts went on using it, and 11 routes of the simulator's were short of paths as the grace ended. It now goes when it would have been signed anew.
- **Leaving hosts as they were** (by reading). A host asks again for an overdue segment after each third of its remaining life, which is about 20 times in vain. It now waits for the end while another path is renewed. Hosts of earlier releases still ask.
