# DR-3c: nginx's 400 for a revoked or foreign certificate was a rejection

- **Found by** a model tester.
- **Showed as** payments that were `rejected` for good, though no application saw them.
- **Cause.** Without a ledger any 4xx is the application's verdict, and nginx refuses a client's certificate so.
- **Fix.** A 400 with one of nginx's three pages for a refused connection means that the application cannot be reached. That was checked against nginx 1.31 with a revoked certificate, a foreign one, none, and plain HTTP.
- **Rejected, by argument.** A harmless second request, with an equal reply taken for the server's. Many applications answer any such request with 400, and their true rejections would be lost.
- **Left.** A server with another page for it must give that the status 429, since nothing tells a bare 400 from the application's.
- **Test.** `tests/system/gateway_tls/test_own_certificate_that_is_refused_with_a_400_rejects_no_payment.py`. Its stand-in sent an empty 400, which nginx does not, and which the manual promises to be a rejection. It now sends nginx's page, and also checks that an empty 400 stays a rejection.

## The second fix: a verdict depends on the message

- **Cause.** The first fix knew one server's pages. A bare 400, another proxy's 403 and the 404 of a mistyped `--deliver-to` all rejected every payment for good, stored ones too.
- **Fix.** The second request, after all. A 4xx is a verdict only if a GET with no message gets another status, type or length. 409 and 422 need none, since they speak of the content. The titles are gone.
  The argument against it had weighed the two mistakes alike. But any 4xx says that nothing was done, so a rejection that is lost ends as a true `not_sent`, while a false one is final.
- **A race.** The GET may come just after the server is mended. So the last page that both got is remembered, and is never a verdict.
- **Not chosen.** Taking any HTML for a server's misses the bare 400, and loses the rejections of frameworks that answer in HTML. Asking for `Tessa-Outcome` with every rejection breaks each application without a ledger.
- **Cost.** One more request for each such rejection. An application that answers a GET just as it rejects has those payments offered again until they are `not_sent`, with an alarm.
- **Limits.** A proxy that refuses only some requests, by their method, size or content, speaks for the application. So can one of several behind one address, until a GET has met it too.
- **Test.** The same file has four refusals, of which three failed before. It no longer asserts that a bare 400 to *every* request is a rejection, which is the very case that the tester first showed. One that only a payment gets must still be.

A model tester then found three faults in that fix.

- **XG-2.** With two nginx at one address, of which one refused, the GET met the other. That was worse than before, so nginx's three titles are back beside the rule. Only a GET on the payment's own connection would be proof, and a server that refuses closes it, as Tomcat does after an application's own 400.
  Any other page still has this fault: `test_nor_does_one_of_two_servers_at_one_address` is expected to fail.
- **XG-3.** The page was remembered for good, so an application that learnt to answer a GET with 405 never got its rejections back. It now counts only for messages that set off before a GET fared otherwise.
- **XG-4.** "Cannot POST" is a byte longer than "Cannot GET". Lengths now count only for a 400.

## No rule decides every case

A server that refuses a POST with 403 and hangs up, beside one that answers a GET with 405, sends the very bytes of one application that rejects a payment so, which is promised to be `rejected`.
So does a proxy that refuses only POSTs. Further requests do not help: any number of them may reach the other server.

| Rule, by argument only | Why not |
| --- | --- |
| Only 409 and 422 reject | It is the only one that needs no GET. But what an application rejects with 400 or 402 would be POSTed until its deadline, for days if stored, and its answer lost |
| Only a GET on the payment's own connection counts | That is where the GET goes, if it is kept. But HTTP/1.0 servers close every one, and Tomcat does after a 400 |
| A GET before the first payment on each connection | The same, and every application would get them |

- **What was done.** nginx's titles are one case of a rule: a reply that names a cause which all messages share is no verdict, and needs no GET. Looking for others gave 405, 407, 421 and 426.
  405 matters most: a `--deliver-to` that names a page, such as `/`, gets 405 for a POST and 200 for a GET, and so had every payment `rejected`.
- **Test.** `test_nor_does_a_refusal_that_names_its_cause_whatever_a_get_gets`, in the same file. Those four failed before. It is also the first test of XG-2.

## The end: only 409 and 422 reject

The section above shows that no rule decides every case while any 4xx may be a rejection. So that promise went, and with it the GET, the remembered page and nginx's titles: 148 lines.

- **The rule.** With a ledger only its header decides, as before. Without one, 409 and 422 reject. 405, 407, 408, 421, 426 and 429 are "not taken", as before. Any other 4xx is `unknown`, and raises an alarm until another reply comes.
- **Why not "not taken" for the rest.** That was the objection in the table: what an application refuses with 400 would be POSTed again for days. It would also end as `not_sent`, which says that no application has acted, and a proxy can give a 403 to the application's reply after it has.
- **Cost.** A mistyped `--deliver-to`, or a certificate that nginx refuses, now leaves each payment that meets it for the operator, where 0.4 mostly said `not_sent`. Stored messages go the same way, one at a time. A ledger has none of this.
- **Left.** A proxy that itself answers 409 or 422 still speaks for the application.
- **Test.** The first test of the same file now has only the payment meet the refusal, which was the case that was expected to fail. On 7ac72b3e three of its four refusals are `rejected`.
