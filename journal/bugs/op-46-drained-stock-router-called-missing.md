# OP-46: `doctor` called a live stock router missing once its links were drained

- **Found by** an independent model tester.
- **Showed as** "missing router" and exit 1, in a member with no Tessa router beside the stock one.
- **Cause.** Only probes show that such a router runs, and drained links got none. With all links drained the replicas thus had no contact, and did not even sign the drain.
- **Fix.** Drained links are probed too.
- **Not chosen.** A note in `doctor`, which was tried first: it hid a dead router, and left the drain unsigned.
- **Second fix.** A stock router with another forwarding key answered no probe either, and was called missing. It answers `doctor`'s traceroute request (OP-40) with
  "bad MAC", which names the cause. Test: `a_stock_router_with_another_forwarding_key_is_named_for_that`, which failed without it.
- **Cost.** About three probes a second from each replica, on a drained link whose router does not answer.
- **Test.** A step of `a_router_that_forwards_and_answers_no_question_is_not_missing`.
