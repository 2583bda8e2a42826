# LK-6: `/v1/outcomes` never listed an operator's `not_sent` for a key that it had listed as `unknown`

- **Found by** a model tester.
- **Showed as** a key whose deadline was from before its log. After `settle`, a GET said `not_sent`, and the list still had only `unknown`.
- **Cause.** That ruling alone was recorded as a note, since the log itself had never sent the key.
- **Fix.** Every ruling ends the try.
- **Cost.** It has an audit line of its own, as a ruling with a verdict already had.
- **Test.** `gateway_log/test_list_of_outcomes_has_rulings_and_names_gaps.py`.
