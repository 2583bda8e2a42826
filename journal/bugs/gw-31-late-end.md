# GW-31: A held-up request was paid if its client's end came a little later

- **Found by** an independent model tester, who tried the fix of [GW-30](gw-30-expect-continue.md).
- **Showed as** payments after "asking is safe": always when 300 KB were pipelined behind the request, and for 1 to 52% of plain ones on a busy machine.
- **Cause.** The client was asked only if its FIN came within twice the least round trip. A FIN waits behind data that is not yet read, and on
  a local network that round trip is microseconds, far less than a busy kernel takes to answer.
- **Fix.** The client is asked whenever anything follows its request, and the wait has 10 ms for the client's machine.
- **Cost.** A request with no `deadline` waits 10 ms more after half a second of quiet.
- **What is left.** A FIN that is lost, or later still, makes the connection look open, which is what [GW-24](gw-24-request-held-up.md) leaves. Only asking
  every client would tell, and that would split every reply and wait for a delayed acknowledgement.
- **Tests.** `a_close_counts_that_takes_far_longer_than_the_round_trip`, `a_close_counts_that_waits_behind_the_next_request`. The tester's script for the race
  held on the old code too in the one run that we made, so only the first test shows that part of the fix.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
