# RT-17: A changed metrics address was ignored at a reload

- **Found by** an independent model tester.
- **Showed as** "reloaded" in the log, and nothing at the new address.
- **Cause.** The pages were bound once, at the start.
- **Fix.** A reload moves them (`tessa_ops::Pages`), and is refused with an alarm if the new address cannot be had.
- **Test.** `pages_move_to_a_free_address_and_stay_if_it_is_taken`, and `tests/system/reloads/test_router_takes_up_a_new_metrics_address.py` for the router's use of it.
