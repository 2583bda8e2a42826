# DR-3c: nginx's 400 for a revoked or foreign certificate was a rejection

- **Found by** a model tester.
- **Showed as** payments that were `rejected` for good, though no application saw them.
- **Cause.** Without a ledger any 4xx is the application's verdict, and nginx refuses a client's certificate so.
- **Fix.** A 400 with one of nginx's three pages for a refused connection means that the application cannot be reached. That was checked against nginx 1.31 with a revoked certificate, a foreign one, none, and plain HTTP.
- **Rejected, by argument.** A harmless second request, with an equal reply taken for the server's. Many applications answer any such request with 400, and their true rejections would be lost.
- **Left.** A server with another page for it must give that the status 429, since nothing tells a bare 400 from the application's.
- **Test.** `tests/system/gateway_tls/test_own_certificate_that_is_refused_with_a_400_rejects_no_payment.py`. Its stand-in sent an empty 400, which nginx does not, and which the manual promises to be a rejection. It now sends nginx's page, and also checks that an empty 400 stays a rejection.
