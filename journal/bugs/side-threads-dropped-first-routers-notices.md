# A host's side threads dropped their first router's notices

- **Found** by reading. A router sends "interface down" and busy notices back to the port that the packet came from. For a side thread that is its own
  socket, which it read only for offers of bundles. Later routers' notices come to the host's address, and the only test cut such a link.
- **Fix.** A side thread gives routers' notices on its socket to its engine, and still drops all else. The gain in failover time was not measured.
- **Test.** `a_side_thread_hears_its_first_routers_notice`. Busy notices take the same way, and have no test of their own.
