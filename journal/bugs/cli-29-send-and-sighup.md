# CLI-29: On SIGHUP, `send` said nothing of the file in flight

- **Found by** an independent model tester, as a lead. It is what CLI-13 left.
- **Showed as** death by the signal, with no line for a file that had been delivered.
- **Cause.** Only SIGTERM and SIGINT were caught.
- **Fix.** `send` and `recv` treat SIGHUP like them, unless it was ignored at their start, as under `nohup`.
- **Test.** `a_hang_up_stops_a_send_in_order_unless_it_runs_under_nohup`.
