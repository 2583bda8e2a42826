# Vouching for a link on our own terms

## The problem

BFD lets each end say how soon the other may call it dead. With intervals of 60 s at one end, a cut link was
still offered after 45 s, although lookups must leave it out within 5 s.

## The options

| Rule | What happens |
| --- | --- |
| Call the link overdue after our own 1,425 ms | Not enough: the slow end still vouches for it, and one end's word is enough to serve a link |
| End the BFD session after our own time | A healthy link goes down 1.4 s after each keepalive, for ever, with a signed link state each time |
| Refuse the session | Safe, but one member's odd setting takes away a link that works |
| **Poll, and judge the answers** (`28c24a0`) | The link stays up, and a cut is called within our own time |

The first three were rejected on paper. A BFD poll must be answered at once, whatever the intervals, and an answer proves both
directions. That matters: the slow end's data keeps arriving when only our direction is cut, and that end would
not notice for three minutes. So once a neighbour has answered a poll, nothing else counts.

The stock router discards polls, so they go on top of the regular keepalives. If its interval is shorter than our
detection time, its ordinary packets count. If not, the link stays down with an alarm that says why, because
counting rare keepalives would make it flap. The session itself keeps to the agreed times; only our verdict differs.

We send polls faster than the neighbour asked to receive packets, which RFC 5880 does not intend. It is four a second.

## Left open

A stock neighbour with a slow detection time, but quick keepalives of its own, notices a cut of our direction alone
late, and we cannot see it at all. Senders still leave such a link by their own timers.

## Found on the way

A router took 4,096 keepalives a round from all links together. One neighbour's flood could crowd out
another's, and take that idle link down. The room is now by link. The first test of it passed on the old code too: the
link went down and came back between two looks. It now watches the reports to the replica.
