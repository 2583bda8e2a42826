# CT-2: After a stop that only the wall clock shows, a lookup had a revoked link

- **Found by** a model tester. It stopped a member's only replica for 9 s, hid that from the monotonic clocks, and cut a far link meanwhile.
- **Showed as** the dead link in `tessa paths`, 9 s after its cut, at 6 of 20 stops.
- **Cause.** Reports were aged by the monotonic clock alone. So were the routers' answers, cached sets and rounds with a majority. A stopped core also passed its old reports on as young ones, which the simulator has now shown.
- **Fix.** Every reading of the clocks enters a replica in `set_time`, where `Stops` notices a step forward of over 50 ms. `Event::Stopped` then ages by that step all that an answer rests on. A token that comes back in a message is aged by the stops since it was issued.
- **Tests.** `test_stop_that_only_the_wall_clock_shows_serves_no_dead_link.py`, and `sim::tests::stops` with the simulator's new `Fault::Stop`.
- **Cost.** A clock that is merely set forward looks the same. After seconds, that replica's lookups wait for one round of reports; after an hour, it reads its cached sets again. Without a step nothing changes.

| Option | Verdict |
| --- | --- |
| Add the step to the monotonic clock, so that all ages at once | Not built. A clock that is set would also end the waits that make "no path" final, and a member would date its reports later than they are |
| Forget all reports and tokens | Not built. Each step of 60 ms would make answers partial, and restart the count of a dead router's misses |
| Age the evidence, and end no wait | Chosen. Its weakness is that each new kind of evidence must handle the event |

**Found on the way.** With every pause of the random runs made such a stop, 1 seed of 600 broke: a stopped replica passed its old readings of the neighbours' clocks to a sibling, which then refused lookups for 18 s. Those are now kept back.

**Wrong guesses.** Three forms of a simulated test of the server itself passed without the fix, and were dropped. The system test covers that case.

**Not covered.** A router counts its keepalives on the monotonic clock. If it is stopped so while its neighbour dies, it notices up to 1.5 s after it wakes. A link that the far end has revoked stays out.
A stop that both clocks hide breaks the assumption that clocks agree.
