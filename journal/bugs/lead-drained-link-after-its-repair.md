# Lead: A drained parent link carried payments for 4 s after its repair (no fix)

- **Seen** once, by an independent tester.
- **Looked for** in the simulator: three parent links, drained at either end, before or during outages of 3 to 50 s. The link counted as up at some
  host only where it was the child's only link, and was drained while it was cut. That lasted 0.1 to 0.24 s.
- **Likely cause.** The draining end's "down" cannot cross the cut, so the other end's "up" can come first, until the two replicas have connected again.
  Real connections may take seconds for that; this was not measured.
- **Why it stays.** A drained link forwards, and there was no other path. To wait for the far end's word before signing "up" would keep a
  working link out whenever that member's replicas are down.
