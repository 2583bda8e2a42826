# OP-26: A member that became a core left its children a path that routers drop

- **Found by** an independent model tester.
- **Showed as** one path, which carried nothing, while every /health said ok.
- **Cause.** The new core never took back the offers of its former up segments, since it reviewed only its present shelf.
  And its child would have kept the segment anyway, which hid the working path with the same hops.
- **Fix.** A reload reviews all that is offered, and a new core subscribes afresh: without that, the dead path went and no other came.
  A segment that is no longer offered, and that the TRC's cores forbid, is withdrawn.
  The same befell those below a link that changed between child and peer, or turned round, under the same number. Its
  lower end now marks its withdrawal as void, and each member names its void segments to its children, also to one that was away.
- **Not chosen.** Withdrawing all that is no longer offered: a parent that has lost its disk would take good paths away.
- **Cost.** A new field in withdrawals and a new kind of beacon message. A member of 0.2 skips both, and keeps its segments.
- **Test.** `tests/system/reloads/test_changed_link_type_leaves_no_dead_path.py`, and `segments_over_a_link_that_has_changed_its_type_go_at_every_member_below`.
