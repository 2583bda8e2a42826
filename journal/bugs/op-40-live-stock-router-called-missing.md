# OP-40: `doctor` called a live stock router missing when its only link was dead

- **Found by** an independent model tester, as a lead.
- **Showed as** "missing router" and no word of the link, in a member with no Tessa router beside the stock one.
- **Cause.** Only traffic across its links showed that such a router runs.
- **Fix.** It answers the probes of STO-61 with "interface down". Replicas list those links in `/status`, and `doctor` names the link.
- **Left.** With BFD turned off a stock router does not know that its link is dead, and is still called missing.
- **Test.** `a_router_that_forwards_and_answers_no_question_is_not_missing`, whose new step failed without the fix.
