# A planned rollover signs nothing at once

## The problem

`transit-planned-rollover.yaml` gives a domain's 110 members new keys with six hours of grace. Release 0.3 refused 581,613 messages
and left 224,014 unknown, which is worse than with no grace. In the simulator it made 173,174 signatures, 141,133 of them in 2 s.

A stamp hashes the signer's key ID, and was foreseen with the key in use. So a new key made every entry outdated at once. All pacing
hung on keys being *superseded*, which they are only 4 s before their end. Nothing woke a process at that moment either, so hosts
learned of it when the grace had ended, and had 6 s for new paths where no grace gives them 9.

## Options

| Option | Why not, or why |
| --- | --- |
| Leave the key out of the stamp (tried: 0 signatures) | Stamps cross links. A neighbour on 0.3 would find every offer different from what it holds, and fetch it again each second. It needs two kinds of stamp, and an announcement |
| Go on signing with the old key until the grace nears its end (not built) | Fresh segments would outlive the grace, so the work is only put off |
| Every origin refreshes early (not built) | It also signs the segments that avoid the domain, and an origin on 0.3 in another domain would not do it |
| The receiver ignores an offer that differs only by its key (not built) | All offers are still sent again, and a receiver on 0.3 fetches them all |
| **An offer's stamp names the key of the stored copy** | No change on the wire. A member decides alone when to sign its copy again, and everybody downstream follows as they always have |

One case needs care. A beacon that is first wanted during the grace is signed with the new key, so its stamp is not the offered one.
The sender corrects the offer ahead of the beacon, or the receiver would fetch it for ever.

At first only a key that ends with a TRC's grace waited. Following the manual showed that this misses its own planned change,
`retire --all` under the same roots. That is now spread over two minutes, and not over a lifetime: an operator may retire keys in order to
replace the root soon after. One member's new key is still passed on at once, since its old one may be revoked a moment later.
A member tells the two apart by whether three keys were certified together, as far as it knows when its own comes. With four CAs that each
moved two members, it mostly did not know yet, and 3,831 of 6,132 signatures came at once.

**Beside release 0.3.** Five members in a chain with two shortcuts had 70 s of grace, with a gateway paying throughout. With 0.3 at two
of the middle members, and then at the core and one other, 778 and 760 payments were all acknowledged. Nothing was signed after 25 s.
A member on 0.3 signs its own entries at once, and those below it follow.

## Shorter graces

Only a segment's *first* retiring signer has a timer, so each entry is signed once. It draws its moment from the origin's SegID, on which
all replicas agree. Beaconing has the first half of the grace and hosts the second. With under a minute the pace stays that of a minute:
pressing all signatures into a grace of 10 s would be the same storm again, where replacing by need makes a sixth of them.

`cargo run --release -p tessa-lab --example rollover -- transit.topo 20 1 refill GRACE`; 8,400 routes, one run each.

| Grace | Signed in 5 s | In all | In the busiest second | Routes under 20 paths, at most | Hosts' lookups |
| --- | --- | --- | --- | --- | --- |
| 6 h, release 0.3 | Over 141,000 | 173,174 | About 70,000 | Not counted | Not counted |
| 6 h | 0 | 0 in 90 s | 0 | 0 | 0 |
| 60 s | 0 | 122,688 | About 8,500 | 0 | 8,222 |
| None | 19,120 | 56,194 in 20 s | Not counted | 824 | 33,071 in 20 s |

Replacing every affected entry takes at least 120,830. What is left with six hours is the TRC and its chains: about 70 checks in each process.

## Real processes

72 members, 36 of them cores, with 8,000 messages a second on 6 cores; six hours of grace, and a cut 12 s later. One run each.

| | Refused | Unknown | Longest delay, ms | Promises |
| --- | --- | --- | --- | --- |
| Release 0.3 | 4,001 | 310 | 5,384 | Two broke |
| Now, also with workers ranked below payments | 0 | 0 | 1,064 | All held |

## At full size

One run of `transit-planned-rollover.yaml` made no signature in the 5 s after the event. It still refused 503,079 messages and left 51,077 unknown.
That machine was slow (ready after 98 s) and was being profiled. Its mean delay was 2 s before the event, so it says little about the rollover.
But it showed the chains spreading in fragments for 10 s, since the CAs took longer than the 2 s for which they were gathered.
With a grace they are now gathered for as long as they keep coming. [Other causes](emergency-rollover.md) were mended too.

## In turns

With nothing signed, a full-size run still refused 112,464 messages. `transit.topo` with no rollover refuses none: at 100,000 a second its longest delay was 590 ms, on 26 of 32 slow cores.
A profile showed about 50 processor seconds for the TRC and its chains, within 5 s. That is 34 ms a replica, and flat: a sixth was P-256. A thousand workers of low rank together
outweigh an idle host, so delays reached 5 s in the first second, and the sender never recovered.

| Option | Verdict |
| --- | --- |
| Make it cheaper | No part is over a quarter |
| Leave it to the rounds (not built) | A network of ten would wait 25 s too |
| Start the TRC in the future (not built) | It is the operator's choice, and all would still change keys in one moment |
| **Offer it to each member at a time that all compute, and sign under it only afterwards** | [Chosen](../docs/reference/protocol/new-keys.md#in-a-large-network) |

| `transit-planned-rollover.yaml`, slow machines, the new sender, one run each | Longest delay at the rollover; at the cut, ms | Refused | Unknown | Promises |
| --- | --- | --- | --- | --- |
| New keys taken up over 6 s, which began with the cut | 674; 5,475 | 21,642 | 725 | Two broke |
| **Over 25 s** (d47ef7cc), played for 54 s so as to cover them | 681; 605 | **0** | **0** | **All held** |

The sender and the hosts also improved between the two, and no run had the new sender without turns. So what the turns gain by themselves is not known.
Replicas take about 2 cores more while the news spreads, and as much while keys change.

**Beside release 0.3,** which signs under a new chain at once. In a lab of 40, all had the TRC after 3.5 s; with one core's replicas on 0.3, after 1.5 s.

Wrong guesses:

- **A flag on the connection for "cannot wait".** Every replica had sent such a list at its start, before it knew the network's size.
- **That the speaker would see it.** A call may land on any replica, so siblings pass it on.
- **That only replicas matter.** An independent model tester found hosts on 0.3, behind new replicas, waiting up to 5.8 s for a first payment. A host's subscription now carries the mark too.
