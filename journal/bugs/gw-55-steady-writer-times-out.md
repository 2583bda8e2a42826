# GW-55: A steady writer whose kernel dropped replies timed out

- **Found by** an independent model tester. The fix of [GW-51](gw-51-shutdown-behind-a-shut-window.md) brought this part of GW-46 back.
- **Showed as** "not sent" for up to 1,124 of a live client's 1,600 payments, at 200 a second.
- **Cause.** Each request waited for 10 ms in which nothing came, and nothing else was served meanwhile.
- **Fix.** One pause with no end clears all that had come before it, whatever comes during it. A local client that has shut down is seen at once ([GW-59](gw-59-shutdown-behind-a-full-window.md)).
- **Cost.** A distant client's shutdown is missed if it follows its request by more than the pause, behind other requests. The manual promises no more.
- **Test.** `a_client_that_drops_replies_is_served_though_it_never_stops_writing`.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
