# TR-37: A host that heard of new roots late relied on replaced keys for longer

- **Found by** a developer, reading the rule while tracing [KN-2](kn-2-new-keys-collapse.md).
- **Showed as** payments under a replaced key for up to 6 s after a paused or starved host had read the new TRC, however long ago
  the root had ended. Promise 3 allows 6 s from that end, and says that a pause does not extend it. Paths kept that rule.
- **Cause.** A session's 6 s were counted from when the host found its credential without a root.
- **Fix.** They count from the root's end.
- **Cost.** Where a TRC with no grace is published over 9 s after its start, sessions stop until their hosts have renewed, as paths do.
- **Test.** `a_host_that_hears_of_new_roots_late_relies_on_a_replaced_key_no_longer`.
