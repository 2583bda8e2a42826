# Names across partitions

A payer that was cut off together with one of its cores paid a BIC's former owner for 0.4 s after the links returned (`tests/system/names/test_former_owner_is_not_paid_as_a_partition_ends.py`). Packets cross a returned link at once,
and names only after the replicas have connected again. An earlier fix let names lapse while *all the member's own* links were down, which is one shape of many.

No payer can tell a root holder that has failed from one that is cut off and moves a BIC. So the question is which outages may stop payments by name.

| Rule | Why not; only the first and the last were built |
| --- | --- |
| Lapse while all own links are down | 7 payments of 60 went to the former owner in NM-2. Deleted, with its message; it is in 4f7809c1 |
| A fresh word from every root holder of the domain | One core's outage, or only that of its replicas, stops every payment by name to its domain. It also needs a heartbeat through the whole network, which 0.3 does not relay |
| A fresh word from any of them | The core on the payer's side gives one |
| A fresh word from half of the cores, and a move needs more than half | With two cores, no BIC can move while one is down. Dead replicas still stop payments |
| The receiver refuses a name that it has lost | It needs an honest former owner that has heard, and not on 0.3 |
| **Paths to the owner, and to half of its cores, have been up for 5 s** | Chosen |

A wrong payment needs a path to the former owner, and where there is a path, names flow too. So it is enough that payments do not overtake them. The cores are for a payer
that is cut off *with* the former owner. The host has paths and link states already, so the owner has no say in it, and no peer needs to know the rule.

A host whose replicas are down gets no link states, and paid the former owner 31 times in 1.7 s (`tests/system/names/test_former_owner_is_not_paid_by_a_host_without_replicas.py`). It now sounds those members' routers. Asking their replicas would have
stopped payments while only replicas are down. That left a cut whose near end has no replica to sign it (`tests/system/names/test_former_owner_is_not_paid_from_behind_dead_replicas.py`: 10 payments in 0.7 s).

So a host that pays by name now sounds at all times, which also deleted the switch between the two modes. That was first rejected, since routers sent 20,000 SCMP replies a second at most, and whoever used those up would stop all payments
by name. Traceroute replies now have no budget. The price is one request a second from each such host to each owner and core that it watches: for 2,000 gateways, 2,000 a second at a core. That has not been run at full size, where no workload uses names.
A payer whose policy leaves only hostile ones among the 32 paths that it sounds would wait, although its payments had a way.

## Measured

Five members as real processes, 10 payments a second, release builds on a machine with a load of about 110 on 32 cores. One run each.

| | Before | After |
| --- | --- | --- |
| A gateway's first payment by name | 0.09 s | 0.06 s |
| The slowest while one of two cores is cut off, and returns | 0.09 s | 0.12 s |
| The slowest while the replicas of both cores and of the owner are down, and return | 0.06 s | 0.09 s |
| Paid to the former owner, around the end of a partition of 45 s | 2 | 0 |
| The new owner's first payment after that | 0.2 s | 5.6 s |

The last row is the price, with a route kept for each owner that was ever paid, and each core of its domain.

## Wrong guesses

- "The fault is a race of half a second." A payment that was posted *during* the partition waited in the endpoint, already addressed, and left as the links returned.
- "Some path is 5 s old" would stall when one link fails just after another has returned. A member therefore stays in reach while any path is up.
- One lookup for both accepting and offering would have the outbox refuse messages just when their receiver is unreachable. A POST takes the last known owner, and only its offer waits.

## Fresh word in place of a list of outages

The design above, in which payers probe far routers, is deleted; a999da7d has it. It listed ways of being cut off, and testers found four more (CP-4, CP-6, CP-8, CP-11). It also loaded routers without limit.

A BIC now counts only on word from a quorum of those who can change it, aged from end to end. A change is confirmed by such a quorum, so any two meet. Turns in memory became claims on disk.

**Costs.** A domain with one or two root holders loses its names while the first one's replicas are down (VN-2). Those holders must upgrade before any gateway that pays by name (VN-4). A restart beside a dead replica blocks changes until that one is back (VN-5).
Replicas that know names ask each other four times a second, which has not been measured at full size.

**A wrong first version.** Word counted for its 5 s at a paused host too, so a gateway that woke after 4 s used a former owner, which 4f7809c1 did not. A host again drops all names 3 s after it was last answered.

**Not chosen, by argument only.** Signed word with a digest never matches during a run of gifts. Compare-and-set alone lets a loser's entry spread from a minority. A majority for moves and half for payers would ease VN-2, but refuses moves that work today.

**Left.** Any other member can ground an empty disk (VN-6), word does not cover a member's list (VN-1), and the receiver does not check the name. Word is unsigned, so a parent or core can forge it.
[A draft](patches/one-resolver-uncompiled.patch) of one function that says where a name leads was never compiled.
