# The router's checks change nothing until all have passed

## The problem

A router alters a packet as it checks it: it folds a MAC into the SegID, and may move to the next
segment. An SCMP error has to travel back over that same path, so it must undo exactly what had
been done when the check failed. The reference router mutates as it goes and then repairs the
reversed path with rules for the switch and for the SegID.

Reading those rules, one case looked wrong: against construction direction, a packet refused
*before* the SegID update (a wrong length, say) gets the repair meant for one refused after it. We
did not run the reference to confirm that.

## The choice

The checks read the packet and return a verdict with a small `Rewrite`, which is applied only on
forwarding. An error is then always built from the packet as it arrived, and the rule is one line:
reverse the path and point at the previous router's hop. No SegID is touched, because the value
that a packet arrives with is the one that the previous router needs on the way back.

It also made the [warnings for silent links](keepalives.md) simple: a stored header is an arrival
like any other. The price is parsing the path's first four bytes twice. We built only this design.

## How it is tested

The reference's acceptance cases compare bytes in with bytes out at one router. Ours cover the same
scenarios, but join seven networks of real forwarders in memory, once with one router per network
and once with one per link. An error counts only when it has come all the way back through routers
that check its MACs. One test breaks every hop of 14 shapes of path in turn.

## Traps

- Tests that only join our own code cannot catch a shared misreading of the format. SCION's sample
  packets, its `ping` and `traceroute`, and its router in the middle of a path do that.
- Enforcing the link MTU would have cut off control traffic on 1,280-byte links while QUIC packets
  were sent whole, so that class is exempt. Only a replica's address may set the class.
- Fuzzing found that a BFD interval of centuries in `topology.json` overflowed a multiplication.
  Intervals are now checked when the file is read.
