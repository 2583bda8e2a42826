# OP-28: A parent with the smaller MTU was never reached

- **Found by** an independent model tester.
- **Showed as** a child without any path, and "silent neighbour" from `doctor`.
- **Cause.** Only the dialler's MTU decided whether datagrams were halved, so the parent's own router refused its answers.
  Segments likewise carried only the MTU of a link's downstream end.
- **Fix.** The called end halves by its own interface too, and an entry's MTU is at most that of its egress.
- **Cost.** Segments over a link that is narrower than its upstream member are signed anew once, at the upgrade.
- **Test.** `tests/system/health/test_smaller_mtu_at_the_parent_works_or_is_named.py`.
