# GW-1: A client that hung up restarted its timeout

- **Found by** an independent model tester.
- **Showed as** a payment delivered 4.1 s after its deadline, by a gateway that had been paused while its client gave up.
- **Cause.** Requests were dated by SO_TIMESTAMPNS. Linux merges later segments, a FIN too, into the queued data and gives
  that their time. The stamp was also on the wall clock.
- **Fix.** A request is dated by TCP_INFO's age of the newest data only if one segment has come since the socket was last
  empty, or all came within 250 ms. Otherwise it gets that last empty moment: the opening of the connection, the last read
  or reply, or the thread's last pulse while it waited. Dates are on the boot clock, and a suspend counts as having come
  after the request.
- **Cost.** Two more system calls a request, and ten wake-ups a second for each thread. A request in several segments, on a
  kept connection, late in a long stall, is dated from the stall's start, and may be "not sent" without need.
- **Test.** `nothing_that_a_client_sends_later_restarts_the_timeout_in_a_stalled_gateway`;
  `a_request_on_a_kept_connection_has_its_whole_timeout` guards the other side.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
