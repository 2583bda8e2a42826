# OP-39: A gateway that nobody trusted said that it was well

- **Found by** a developer, from a lead of an independent model tester.
- **Showed as** "ok" on `/health` of a gateway whose grant had ended or was revoked, or whose clock was days wrong.
- **Cause.** A host judged its peers, and never itself. Only its log and `tessa doctor` spoke of the grant.
- **Fix.** Each look at its health has it sign something, and judge that as a peer would.
- **What is left.** A clock that is wrong by less than the certificates' lifetime raises no alarm at a host.
- **Test.** `a_gateway_whose_grant_has_ended_or_is_revoked_says_so`, which got "ok" from both without the fix.
