# KC-7: A restored log stated false networks

- **Found by** a model tester's check of a record under faults.
- **Showed as** a line with only the networks of a round from before the backup, and no `estimated`.
- **Cause.** The backup's route counted as whole. And a receiver told its networks only for a void of the very round that it had decided.
- **Fix.** An inherited route is an estimate, and a verdict comes with its networks whichever round is asked about.
- **Test.** `gateway_log/test_restored_log_states_no_false_networks.py`, which failed before.
