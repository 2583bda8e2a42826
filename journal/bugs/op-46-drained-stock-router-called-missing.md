# OP-46: `doctor` called a live stock router missing once its links were drained

- **Found by** an independent model tester.
- **Showed as** "missing router" and exit 1, in a member with no Tessa router beside the stock one.
- **Cause.** Only probes show that such a router runs, and drained links get none.
- **Fix.** Where nothing could show it, `doctor` gives a note.
- **Left.** A stock router with another forwarding key than the replicas' answers no probe either, and is called missing.
- **Cost.** A member's only router is a note too if it is dead while all its links are drained.
- **Test.** A step of `a_router_that_forwards_and_answers_no_question_is_not_missing`.
