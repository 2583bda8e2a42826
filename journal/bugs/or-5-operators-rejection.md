# OR-5: An operator's `rejected` reached the payer as the application's

- **Found by** a model tester.
- **Showed as** "the application refused it with 422", where that had answered 500.
- **Cause.** Only a void's reply could say that an operator had made it. The receiver itself knew that only by the text of the reason.
- **Fix.** The record has a mark for it, and any decision's reply passes that on. `status` stays 422, since clients expect one.
- **Cost.** Records have version 3. Earlier ones get the mark from their reason as they are read.
- **Test.** `outcomes/test_operators_rejection_names_the_operator.py`, which was an expected failure.
