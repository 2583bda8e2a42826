# FO-33: A spent budget kept searches from the paths that worked

- **Found by** a small model of a payment that took 1,979 ms in `bad-day.yaml`, at a paused router. That payment was not traced, so it may have had another cause.
- **Showed as** payments of up to 3.2 s in the simulator, when a router took seven of eight links to each of 30 or 100 peers.
- **Cause.** The first peers to search probed all of their paths, and spent the host's budget. The others probed two paths in 250 ms.
- **Fix.** A search that has had no answer probes one path over each link, whatever is left. So do hellos.
- **Cost.** A dozen probes or so more for each such peer, twice in a search, and none on an overloaded host.
- **Test.** `many_peers_find_the_way_round_a_dead_router_that_takes_nearly_all_their_paths`.
