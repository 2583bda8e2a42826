# MSG-19: After a change of policy, a receiver's crash made later messages unknown

- **Found by** an independent model tester.
- **Showed as** five of six payments unknown, 5 s after the successor had opened. The fix of FO-17 had caused it.
- **Cause.** Sessions that moved to another policy's peer did not bring their host's run along, so no welcome retired them.
  They then took the successor's answers for their own, which looked like two hosts at one address.
- **Fix.** A session rests only on answers from its own run, and a peer that knows no run yet looks at all its sessions.
- **Test.** `a_new_policy_does_not_put_messages_in_doubt_after_a_later_crash`.
