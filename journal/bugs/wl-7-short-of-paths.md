# WL-7: A route had 18 or 19 paths where 20 exist

- **Found by** a model tester, in the lab. A system test then showed 15 paths of 16 for as long as it ran.
- **Cause.** The usual core set comes from the sender's three near cores, and a route without a policy widened only to the destination's three nearest. The segments between a fourth core of each were never asked for.
- **Wrong guess.** That the network was young, and the route's pauses too long. `tessa paths --fresh` lacked the same path.
- **Fix.** A route that the nearest origins leave short asks every origin. Not after a cut, new keys or a partial answer, when all hosts would ask at once.
- **Cost.** One more lookup for such a route.
- **Not checked.** The tester's own topology was not kept.
- **Test.** `a_route_that_is_short_of_paths_asks_the_further_cores_too`.
