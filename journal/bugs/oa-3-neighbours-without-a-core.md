# OA-3: Neighbours that have no core in common cannot begin to pay each other (open)

- **Found by** a model tester.
- **Showed as** "the path servers are busy", still 45 s after the payer's only parent link or the only core link was cut, in 4 runs of 4 each. `what-if` leaves the pair connected. A gateway that had paid that peer went on until its restart.
- **Cause.** By reading: a host searches the map only after an answer says that the two may meet below a cut. Here its replicas reach nobody who has the payee's segments, and answer busy. `what-if` assumes that a host always searches.
- **Untried fix.** Have a way signed on request whenever a lookup for a neighbour cannot be answered. `what-if` should list apart the other pairs that reach no common core.
- **Test.** `lookups/test_pair_that_what_if_leaves_connected_can_pay.py` is expected to fail.
