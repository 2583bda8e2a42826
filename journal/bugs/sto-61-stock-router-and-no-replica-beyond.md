# STO-61: A healthy link behind a stock router was signed down when the neighbour's replicas stopped

- **Found by** an independent model tester. Release 0.2 has it too.
- **Showed as** "not sent: paths down" on held paths, from 2.4 s after the neighbour's last replica had stopped until one was back.
- **Cause.** A stock router answers no question, so only an answer of the neighbour's replica proved its link.
- **Fix.** While that replica does not answer, the neighbour's router is probed too (`links/probes.rs`): with a packet whose hop there has expired. Our routers and
  stock ones quote it in an SCMP error. The quote must hold a token under the internal key, so nobody off the link can keep it up.
- **Not chosen.** Traceroute and echo need a valid hop field of the neighbour's, which a parent may never hold, and which ends with a restart, an expiry or a new key.
- **Cost.** Meanwhile the neighbour's router counts about three expired packets a second for each replica that probes.
- **Test.** `tests/system/router/test_stock_routers_link_outlasts_the_neighbours_replicas.py`, which failed without the fix, with stock 0.15.1 and with its stand-in. It also shows that a cut link is still signed down.
