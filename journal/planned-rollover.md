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

Only a key that ends with a TRC's grace waits. After one member's own change of key, its operator may revoke the old one a moment later,
so that is still passed on at once.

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
