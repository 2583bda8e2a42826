# RC-2, RC-8: A ledger's verdict was not known when it came again

- **Found by** a model tester.
- **Showed as** two `acknowledged` lines for one try, when a void had overtaken its offer; and a rejection's answer that was fetched and thrown away.
- **Cause.** "Handed" was written over the void's verdict. Rejections were compared with their statuses, and a DELETE's may differ.
- **Fix.** Only another verdict replaces one, and verdicts are compared without their status.
- **Test.** `an_offer_that_its_void_has_overtaken_adds_no_line`; `a_rejections_answer_is_taken_whatever_its_status`.
