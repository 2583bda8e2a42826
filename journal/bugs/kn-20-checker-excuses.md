# KN-20: The lab's checker excuses too much (partly open)

- **Found by** the project's own records. [FO-10](fo-10-checker-excused-too-much.md) and FO-19 removed the other excuses.
- **Faults from outside.** A flow's time on their links is now judged like an event's, up to 1 s before the lab saw the fault end.
  Test: `failover_1s_is_broken_by_a_flow_that_stays_on_a_link_that_was_cut_from_outside`.
- **Busy in 1 s.** The simulator's checker now holds every "busy" to the promised 1 s, or 1.3 s for a whole set.

## Still open

| The lab | Why | Expected to fail |
| --- | --- | --- |
| Allows 2 s for a reply | The promise runs from reading the question to sending the reply. The lab times it at the asker, with two more waits for a processor. It would have to note both moments in the replica | `kn_20_a_busy_that_takes_over_its_second_breaks_the_promise` |
| Reports flows with too few paths, at time 0 only, and counts the run as held | None of the report's eight promises is about their number, and the history does not record it | `kn_20_a_flow_that_is_short_of_paths_breaks_a_promise` |
| Does not judge the delays of messages around a fault from outside | It keeps those only around the events that it knows of beforehand | No test |
