# OP-45: `doctor` missed a silent neighbour behind a stock router

- **Found by** an independent model tester.
- **Showed as** "No fault found." while every replica of the only parent was dead. So it was behind any router whose pages could not be read.
- **Cause.** Without the router's view of a link, `doctor` looked only at whether the replicas had declared it down. Since STO-61 they do not.
- **Fix.** A link that is not declared down gets the remaining checks, with or without that view.
- **Cost.** None.
- **Test.** A step of `a_router_that_forwards_and_answers_no_question_is_not_missing`.
