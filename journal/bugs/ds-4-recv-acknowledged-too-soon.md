# DS-4: `recv` acknowledged before the application had saved anything

- **Found by** a model that reviewed the design.
- **Showed as** an acknowledged message that an application loses if it fails just after `recv` returns. The manual's first program and the example's payer both used that form.
- **Cause.** The short name belonged to the unsafe call, and the safe one was `recv_pending`.
- **Fix.** `recv` returns the `Pending`, for endpoints and couriers, and `recv_pending` is gone. Nothing in the library acknowledges for its application.
  An old caller that reads the message no longer compiles. One that ignores it does, and its senders learn "outcome unknown", which is true.
- **Looked for elsewhere.** `Driver`, `Engine` and `Courier` already waited to be told. `tessa recv` acknowledges once the file is synced or the line is written, and the gateway once the verdict is in its log.
  A tunnel acknowledges frames that it has only queued, but tells its programs nothing on the strength of that.
- **Test.** `a_message_that_is_received_and_then_lost_is_not_acknowledged`. A second model saw it fail when it acknowledged as the old `recv` did.
