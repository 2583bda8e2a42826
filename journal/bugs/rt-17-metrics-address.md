# RT-17: A changed metrics address was ignored at a reload

- **Found by** an independent model tester.
- **Showed as** "reloaded" in the log, and nothing at the new address.
- **Cause.** The pages were bound once, at the start.
- **Fix.** A reload moves them (`tessa_ops::Pages`), and is refused with an alarm if the new address cannot be had.
- **Test.** `pages_move_to_a_free_address_and_stay_if_it_is_taken`, and `repro/router/rt17*` for the router's use of it.
