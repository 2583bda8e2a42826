# PX-4: A server that may compress lost every answer

- **Found by** a model tester, with koa-compress 4.
- **Cause.** A request with no `Accept-Encoding` accepts any coding, and the gateway reads none. A batch's reply would have been unreadable as a whole.
- **Fix.** Every request to a `Site` says `identity`: messages, batches, voids, probes, and the operator's commands.
- **Test.** `applications/test_answer_of_a_server_that_may_compress_arrives.py`.
