# GW-51: A held-up request was sent after its client had shut the connection down

- **Found by** an independent model tester, who tried the fix of [GW-46](gw-46-small-receive-buffer.md), which caused it.
- **Showed as** a payment 4.7 s after its client's `shutdown(SHUT_RDWR)` during an outage. The client's kernel had dropped a reply before.
- **Cause.** Any window of zero was taken for a live client, since a close with replies unread is a reset. A shutdown is not.
- **Fix.** A client whose kernel has dropped a reply is in doubt like any other. It counts as there only if its end has not come, and the socket is not crowded,
  [two round trips and 10 ms after the request](gw-55-steady-writer-times-out.md).
- **Cost.** Its requests wait that long. If it has half-closed, or crowds the socket, they wait until it reads, or time out.
- **What it left** is [GW-59](gw-59-shutdown-behind-a-full-window.md).
- **Test.** `a_shut_window_does_not_hide_that_the_client_has_shut_down`.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
