# Lead: A cold lookup in a parted domain is slow (no fix)

- **Seen** by a developer and an independent tester: 2.5 to 3 s.
- **Measured** in the simulator: nine pairs of ends in two networks, with a new route 2 to 70 s after the cut between two cores. The first path came after
  1.1 to 3.2 s, and always within a message's default 5 s. The wait was not traced.
- **Why it stays.** No answer was wrong, and the lookup is answered within 5 s.
