# RA-8, RA-3: A reset lost a server's last words, or stalled other connections

- **Found by** an independent model tester.
- **Showed as** 12 of 100 clients with a bare reset under 20% loss (RA-8), and 32 s for 5 bytes on another connection while a reset one was read slowly (RA-3).
- **Cause.** The connecting end gave up at a reset that had overtaken the reply to its open, without a look at the data before it. And the declined frames of an upload kept their share of the peer's pace while the reader caught up.
- **Fix.** Both ends ask `Stream::has_last_words`. The upload is dropped before that wait.
- **Cost.** None.
- **Test.** `test_greeting_before_a_reset_outlasts_a_lost_packet.py` and `test_slow_reader_of_a_refusal_stalls_no_other_connection.py`, in `tests/system/tunnel/`.
