# FO-46, FO-47, MSG-30: A slow `Driver` application came late or never to its next turn

- **Found by** an independent model tester of [FO-40](fo-40-slow-loop.md)'s fix, who also proposed this one. MSG-30 was found by reading that fix.
- **Showed as** three faults in the documented loop, on a sound network:
  - FO-46: a payer that submitted "busy" messages again, with 20 ms of work a round, never left its events. None of five files arrived. Before FO-40's fix that took 32 refusals.
  - FO-47: FO-40's own run still left 18 to 125 of 400 unknown.
  - MSG-30: acknowledgements left between two turns. An application that saves its deliveries just before each turn, as the test's client did, could lose acknowledged ones in a crash. 0.2 could not.
- **Cause.** `next_event` flushed. That sent answers and started submissions, whose refusals refilled the events. But only a turn reads the socket, so no room came back, and resent messages lay there past their deadline.
- **Fix.** `next_event` sends nothing. After 20 ms over events it gives `None` once, which ends the loop. The time counts from the first event, so that other work
  between a turn and its events cannot starve them. A host with no endpoint gives all its events, so that a last reading misses no outcome.
- **Result.** The five files take 1.1 s, and 1,000 payments with 531 refusals 1.3 s. FO-40's run leaves none unknown, in three of three.
- **Cost.** `None` no longer means that no event waits. A slow application takes more turns, and does more often whatever else its loop does.
- **Left.** Nothing runs during one message's work. Where that takes 10% of the timeout, 27 of 1,200 were unknown (38 before). At 30% it was 7 of 40, twice (4 and 5 before).
- **Tests.** `an_application_that_submits_refused_messages_again_comes_to_its_next_turn` and `no_acknowledgement_leaves_while_a_slow_application_reads_its_events` fail without the fix.
  `a_slow_application_gets_all_its_last_outcomes_without_a_turn` guards its exception.
- **Changed test.** `a_host_that_stalls_through_new_keys…` looks through its events with `next_event_at`, since an early `None` would let it pass unseen.
