# Offer first, sign on request

## The problem

The first design sent signed beacons on change. Each neighbour would push a bounded offer, and the
receiver would store it, acknowledge it, and verify only what it kept. Working out the bound showed
a conflict. A core with 12 neighbours needs about 4 beacons per origin from each. A core behind one
link needs all 50 from that one. The sender cannot tell which case it is in, so it either starves
sparse topologies of paths or signs many times what is kept. SCION's default, which pushes 20, signs
221,033 entries a round on the 420-network topology
([beacon-selection.md](beacon-selection.md)).

## The choice

The sender offers unsigned summaries of some 70 bytes. The receiver ranks all neighbours' summaries
together and asks for the winners. Only this was built. On that topology's cold start, in the
simulator:

| Offered | Signed and sent | Displaced later | Kept |
| --- | --- | --- | --- |
| 519,845 | 67,304 | 10,008 | 56,864 |

It costs one more round trip per hop. The network still settles within 2 s of virtual time.

Three things followed that were not the aim:

- **No acknowledgements.** What a member wants is the difference between the offers and its store. A
  lost message, a new speaker and an empty disk are all the same case. So "store before
  acknowledging" has nothing left to protect, and beacons have no such step. Registration has it.
- **One copy.** A beacon does not name the interface that it arrives on, but the terminated segment
  does. Only that is stored, and passing it on replaces its last entry.
- **No memory of what was sent.** The stamp of an entry can be read from a segment and foreseen by
  its signer. A test kills every speaker at once and finds no segment signed again.

## Peer entries list dead links too

The plan was to list only peering links that are up. But at a cold start a provider's 60 peers come
up one by one, and each would change every segment below it. Link states already have to cover a
link that dies after signing, so they cover this too. The price: a peering link that never came up
can be offered until its ends have signed it down.

## A dead link signs nothing

Segments behind it keep their places, since their intact parts serve shortcuts and the link may
return. More are fetched only when fewer than 32 of 50 (24 of 32) stay usable.

## Floods

`flood.yaml` offers 50,000 segments a second, counted once a victim confirms them. Most of it is
turned away before any signature is checked: a beacon that nobody wanted is not even parsed, and
registrations past 200 a second get busy. In three seconds against one core, 76,096 were told busy,
384 refused and 386 saved. So the flood shows that refusing is cheap; it does not load the verifier.

Writing the flooder showed a hole that budgets did not close. A member could turn one real beacon
into a full quota of validly signed segments by inventing its own ingress interface. A core now
refuses two segments that end one parent's link at different interfaces.

The flooder is a separate machine in the member's network, so it cannot speak on the connection that
a neighbour subscribed on. A simulator test covers that: a neighbour that offers 5,000 routes a
second, all with no latency, and delivers none, displaces no segment.

## What went wrong

- The refresh time was first drawn from the signature's bytes, so that all replicas would agree on
  it. Signatures differ between runs, so a seed no longer replayed. It now comes from the SegID.
- A route is replaced at most once a second, to stop a neighbour from making a subtree sign in a
  loop. That gap also applied at every hop of a change of keys: 4.2 s in the simulator, and 1.2 s
  once a superseded key lifted it.
- Routers clear the control class on packets from anything but a replica, so the checker took the
  flood for endpoints' traffic and reported a broken promise. The flood has a class of its own.
