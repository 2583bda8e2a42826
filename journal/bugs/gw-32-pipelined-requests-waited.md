# GW-32: Pipelined requests waited until they were refused

- **Found by** an independent model tester. It came with the fixes of GW-30 and GW-31.
- **Showed as** 503 for about 220 of a live client's 600 pipelined requests.
- **Cause.** A request was in doubt while any byte of a reply was unacknowledged, which in a pipeline is always. Each then waited 10 ms.
- **Fix.** A client is there if it has acknowledged any byte that was written in the last half second.
- **Test.** `a_client_that_has_just_taken_a_reply_is_not_doubted_for_the_next_being_under_way`.
