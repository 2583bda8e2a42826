# LK-7: `/v1/outcomes` gave 500 if a middle `*.audit` file had been moved away

- **Found by** a model tester.
- **Showed as** 500 where the manual has 404.
- **Cause.** Only a gap before the first file was expected.
- **Fix.** A page ends at a gap, and one that would begin there is 404.
- **Test.** `gateway_log/test_list_of_outcomes_has_rulings_and_names_gaps.py`.
