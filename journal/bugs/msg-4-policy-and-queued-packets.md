# MSG-4: Packets crossed a forbidden network after `set_policy` had returned

- **Found by** an independent model tester.
- **Showed as** 10 messages that a `Driver` had submitted crossing a network 2 s after it had been forbidden.
- **Cause.** `set_policy` first started the submitted messages, under the old policy, and left whatever was queued in
  the outbox. `Endpoint::set_policy` only posted a command, and did nothing once `close` had begun, though sends go on then.
- **Fix.** Each queued packet names the endpoint whose policy permitted it, and a new policy withdraws those. What
  they carried goes again on the new paths. `Endpoint::set_policy` waits for the host's thread, and holds until the
  endpoint is gone.
- **Cost.** That call blocks for one turn of the host. A message's `paths` may name one whose packet was withdrawn.
- **Test.** `what_was_submitted_or_queued_before_a_new_policy_leaves_under_that`.
