# OP-26: A member that became a core left its children a path that routers drop

- **Found by** an independent model tester.
- **Showed as** one path, which carried nothing, while every /health said ok.
- **Cause.** The new core never took back the offers of its former up segments, since it reviewed only its present shelf.
  And its child would have kept the segment anyway, which hid the working path with the same hops.
- **Fix.** A reload reviews all that is offered, and a new core subscribes afresh: without that, the dead path went and no other came.
  A segment that is no longer offered, and that the TRC's cores forbid, is withdrawn.
  Not covered: a link above a member that changes between child and peer, or turns round, under the same number.
  The members further down keep their segments over it until those expire.
- **Cost.** None.
- **Test.** `repro/run OP-26`.
