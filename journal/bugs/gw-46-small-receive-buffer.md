# GW-46: A pipelining client with a small receive buffer was taken for closed

- **Found by** an independent model tester. It is what the fix of GW-33 left. 0.2 paid them all.
- **Showed as** a stalled pipeline, and 503 "its client has closed the connection" for 160 of a live client's 300 payments.
- **Cause.** The client's kernel had offered more room than it had, and dropped replies. A window counted as full only with nothing under way. And a wait
  that ended with no answer was reported as a close.
- **Fix.** A client with a window of zero is not waited for, [unless its end has come](gw-51-shutdown-behind-a-shut-window.md). Only a reset is reported as a close; a request that waited in vain has timed out.
- **What is left.** Once such a client reads, its pipeline waits for the kernel's next resend of the dropped reply, as its replies do. Until then nothing shows that it is still there.
- **Test.** `a_client_whose_kernel_drops_replies_for_lack_of_room_is_not_waited_for`.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
