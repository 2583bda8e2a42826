# FO-51: A `Driver` past capacity was never given the results of its lookups

- **Found by** an independent model tester of [FO-46](fo-46-a-driver-never-came-to-its-next-turn.md)'s fix, which had caused it.
- **Showed as** no result for 6 lookups in 20 s. Payments were not touched.
- **Cause.** Those results come after all other events, and a turn now refilled these every 20 ms.
- **Fix.** They are handed over before the `None` that asks for a turn. To put them first could have starved the other events instead.
- **Test.** `an_application_whose_events_never_run_out_gets_the_results_of_its_lookups`.
