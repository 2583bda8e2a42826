# SV-4: With about 14,000 BICs, no name could be shown or changed

- **Found by** a model tester, on b8d33ca1. 0.4 has it too.
- **Showed as** "no majority of the replicas has told its names: timed out" from every `tessa name` command and from `pki pull`.
- **Cause.** Each entry cost 2 KiB of a connection's budget of 32 MiB. The command never came back at the time when the budget allowed more.
- **Fix.** The command keeps that time. And an entry that fills an empty slot costs nothing: the budget is against a peer that makes work without end, and the table's limits bound those. Keeping the time alone would have meant 450 entries a second past the first 14,000, for new hosts and replicas too.
- **Test.** With `--full`, `test_names_can_be_changed_among_many_bics`.
- **Cost.** A command still verifies every entry.
