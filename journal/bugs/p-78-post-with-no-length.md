# P-78: A POST with a body and no length was acknowledged as an empty message

- **Found by** an independent model tester.
- **Cause.** HTTP/1.1 gives such a request no body, and an empty message is legal.
- **Fix.** 411. An empty message needs `Content-Length: 0`.
- **What is left.** A length that is too short cuts the message, as at any server.
- **Test.** `bad_input_web_pages_and_strangers_send_nothing`.
