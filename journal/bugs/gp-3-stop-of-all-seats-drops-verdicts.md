# GP-3: A stop of all three seats throws away verdicts (open)

- **Found by** a model tester.
- **Showed as** 5 of 5 payments left `unknown` for the operator, in 2 runs of 2, although the application had acknowledged them during the stop. The group had no ledger. A lone gateway keeps them.
- **Cause.** By reading: a seat waits only for its own calls, so the two that have none leave at once. The third has no majority, and drops its answers after 5 s.
- **Untried fix.** A stopping seat stays a voter while another stopping seat has calls. Or a seat saves its answers at a stop, and reports them after its start.
- **Test.** `groups/test_stop_of_all_seats_keeps_the_verdicts.py` is expected to fail.
