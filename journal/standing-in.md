# Speaking for a root holder whose replicas are silent

With [fresh word](names-across-partitions.md), names lapsed while the first of two root holders had no majority of replicas (VN-2). Dead replicas look just like ones that are out of reach and move a BIC.
So payments can go on only in a state that both sides can see, and in which no move is confirmed. Only the last option was built.

| Option | Why not |
| --- | --- |
| A move needs both holders, and word either | No BIC moves while one is cut off, which is when a bank is most likely to be replaced |
| Longer word | Any outage outlasts it, and each move must wait it out |
| The receiver's check alone | The former owner may be cut off with the payer |
| Every neighbour stands in while its link is up | It would cover a single holder. But any member's dead replicas would block all moves, and any member could keep old names in use |
| The holder's routers tell their neighbours that no majority asks them | It would cover a single holder too, but needs new keepalives and reports, an unsigned word, and all routers alive for a move |
| **The second holder stands in while a direct link stays up** | Chosen |

The link's keepalives are the third vote. They need no replica at the far end, and both routers find a failure within 1.5 s.

"The link is up" is not enough, since it may have been down in between. Each replica keeps an unbroken *spell* of its router's reports, with no gap over 3 s, and the spell must reach back to the last word.
The first holder waits for 5 s of "down" *after* it has stored the move, so no such spell survives. A silent router is not "down": it may be only out of the replicas' reach.

The second gives word for the domain, and not in the first one's name. That would have told the first that its move was stored there.
