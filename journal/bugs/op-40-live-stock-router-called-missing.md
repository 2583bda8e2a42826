# OP-40: `doctor` called a live stock router missing when its only link was dead

- **Found by** an independent model tester, as a lead.
- **Showed as** "missing router" and no word of the link, in a member with no Tessa router beside the stock one.
- **Cause.** Only traffic across its links showed that such a router runs.
- **Fix.** It answers the probes of STO-61 with "interface down". Replicas list those links in `/status`, and `doctor` names the link.
- **Second fix.** With BFD turned off a stock router does not know that its link is dead, and was still called missing. The wrong rule was to infer life from traffic.
  `doctor` now sends the router a traceroute request, which every SCION router answers whatever its links do, and the three kinds of indirect evidence are gone.
  That alone made it say "is up, but no replica answers" of the dead link; it now says that no probe crosses it.
  Test: `a_stock_router_without_bfd_is_not_missing_when_its_link_is_dead`, which failed without it. The stand-in is our router without its internal key, not the reference one.
- **Test.** `a_router_that_forwards_and_answers_no_question_is_not_missing`, whose new step failed without the fix.
