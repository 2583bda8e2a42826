# CR-4: A core that started with a fast clock stopped all payments below it

- **Found by** a model tester.
- **Showed as** expired segments and no alarm, long after a clock that had been an hour ahead for 5 s was right again.
- **Cause.** The speaker originates before it has read a neighbour's clock. Those beacons were stored, outranked all later ones, and were refused by every neighbour.
- **Fix.** Once its clock is confirmed, a store drops segments that routers would refuse as yet to begin, and takes none back from a sibling. It looks as soon as it holds anything that was verified at a later time than the present.
- **Not chosen.** Originating only by a confirmed clock: a core whose neighbours disagree evenly would never beacon, and a jump that a neighbour shares would still do it.
- **Tests.** `tests/system/replicas/test_core_that_starts_with_a_fast_clock_recovers.py`, and `a_core_that_started_with_fast_clocks_replaces_the_beacons_that_it_made_by_them` in the simulator.
