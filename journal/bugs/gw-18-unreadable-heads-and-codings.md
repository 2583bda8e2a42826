# GW-18: Some refused POSTs got no audit line, and some encoded bodies passed

- **Found by** an independent model tester.
- **Showed as** no line for a 431 or a bad Content-Length, and a 200 for gzip that a second Content-Encoding or
  Transfer-Encoding declared.
- **Cause.** hyper answers those heads itself, and its error was dropped. Only the first Content-Encoding was read.
- **Fix.** A connection that ends in a parse error gets a line, within the strangers' budget. Every coding in every such
  header is read, and all but `identity` and one `chunked` are refused.
- **What is left.** The reply to such a head is still hyper's, with a true status and no JSON.
- **Test.** `a_head_that_cannot_be_read_and_a_packed_body_are_refused_with_a_line`.
- **Since 0.3.** Such requests are counted, and have no line. The test is `a_refused_request_is_counted_and_has_no_line_that_could_pass_for_an_outcome`.
