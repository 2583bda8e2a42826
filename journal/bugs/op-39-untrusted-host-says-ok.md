# OP-39: A gateway that nobody trusted said that it was well

- **Found by** a developer, from a lead of an independent model tester.
- **Showed as** "ok" on `/health` of a gateway whose grant had ended or was revoked, or whose clock was days wrong.
- **Cause.** A host judged its peers, and never itself. Only its log and `tessa doctor` spoke of the grant.
- **Fix.** Each look at its health has it sign something, and judge that as a peer would.
- **Second fix.** A clock that was wrong by less than the certificates' lifetime still raised no alarm. A host now asks each connected replica's clock
  every 30 s, and raises one if none agrees within 2 s. A replica that doubts its own clock does not answer, so one wrong replica cannot fail its hosts' `/health`.
  Replicas on 0.3 do not answer either. Test: `a_host_says_when_its_own_clock_is_wrong_and_not_when_a_replicas_is`, which failed without it.
- **Test.** `a_gateway_whose_grant_has_ended_or_is_revoked_says_so`, which got "ok" from both without the fix.
