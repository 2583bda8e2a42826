# LM-6: `lab check` passes three kinds of broken history (open)

- **Found by** a model tester.
- **Showed as** exit 0 for a message that is both "not sent" and acknowledged, for lines after `end`, and for a late message in a history with no `start`. The tester edited those histories, and saw the product write none such.
- **Cause.** By reading: the checker looks only at deliveries that have no ack, stops at the first `end`, and opens its windows only at `start`.
- **Untried fix.** A second outcome breaks `delivered_once`. Lines after `end`, or no `start`, are bad input.
- **Test.** `workloads/test_lab_check_passes_no_history_with_a_broken_promise.py` is expected to fail.
