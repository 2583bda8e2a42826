# GW-59: A request was paid after its client had shut down behind a full window

- **Found by** reading the fix of [GW-51](gw-51-shutdown-behind-a-shut-window.md), and shown with GW-52's script, `shutdown` in place of `close`. An independent model tester showed it too (GW-60).
- **Showed as** 20 of 20 payments delivered up to 4.9 s after a `shutdown(SHUT_RDWR)` during an outage.
- **Cause.** A full window was taken for a live client, since a close with replies unread is a reset. A shutdown is not.
- **Fix.** While the window is shut, the gateway asks the kernel whether the client's socket is shut down both ways.
- **Cost.** A netlink query for each request in doubt behind a shut window.
- **What is left.** From another machine, the packets are those of a half-close, and no byte fits that could draw a reset. Waiting until the client reads would
  time out the batch of one that half-closes and reads later. So it is served, like a connection that stays open ([GW-24](gw-24-request-held-up.md)).
- **Test.** `behind_a_full_window_a_local_shutdown_is_told_from_a_half_close`. `tests/system/outcomes/test_void_stops_a_request_behind_a_full_window.py` shows what is left, and is expected to fail.
- **Since 0.3.** Closed by voids, as [GW-24](gw-24-request-held-up.md) is; that fix and its unit test are gone. The scripts of GW-38, GW-50 and GW-59 hold.
