# GW-32, GW-33: Pipelined requests waited until they were refused

- **Found by** an independent model tester. It came with the fixes of GW-30 and GW-31.
- **Showed as** 503 for about 220 of a live client's 600 pipelined requests.
- **Cause.** A request was in doubt while any byte of a reply was unacknowledged, which in a pipeline is always. Each then waited 10 ms.
- **Fix.** A client is there if it has acknowledged any byte that was written in the last half second.
- **A gap in that,** found by another tester (GW-33). A client that sent 2,500 requests before it read a reply had no room to acknowledge any, and most were
  refused. A full window now counts too: a client with unread data closes with a reset, which ends its requests.
- **Tests.** `a_client_that_has_just_taken_a_reply_is_not_doubted_for_the_next_being_under_way`, `a_client_that_sends_more_before_it_reads_its_replies_has_not_left`.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
