# RE-5: `settle` refused the deadline that the gateway showed

- **Found by** a model tester.
- **Showed as** "give one before the year 2554" for the try of a DELETE.
- **Cause.** The query could not read the text for "every try".
- **Fix.** A ruling's query reads it. A POST or DELETE still may not give it.
- **Test.** `test_settle_takes_the_deadline_of_a_delete`.
