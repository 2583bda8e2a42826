# DR-4, DR-5, DR-5b: Ordinary replies left payments unknown

- **Found by** a model tester, by reading the HTTP library's source.
- **Showed as** 10 to 20 of 24 large payments unknown after an early 429; every second one with HTTP/1.0 and keep-alive; and each with a folded header or over 100.
- **Cause.** The gateway counted the bytes that it expected the library to write, and the library adds a header after a 1.0 reply. The library also ends a connection at a failed write, with the reply unread.
- **Fix.** The gate writes the request itself, and the library only reads the reply. It is given an empty request, whose bytes are dropped. They still say when to begin: writing at once would put a payment into a connection that the library has just found closed. A write that meets a reset leaves the end to the read. Replies may have 1,000 headers, folded too. A parser of our own was the other option, and would have needed chunks, trailers and interim replies.
- **Test.** `test_early_refusal_is_read_behind_a_failed_write.py`, `test_application_may_keep_connections_in_http_1_0.py` and `test_reply_with_an_unusual_head_is_understood.py`, in `tests/system/outcomes/`.
