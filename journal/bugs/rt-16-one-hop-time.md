# RT-16: The timestamp of a one-hop path was not checked

- **Found by** an independent model tester.
- **Showed as** one-hop packets dated a year ahead or back reaching a host.
- **Cause.** Only paths of segments were held against the clock.
- **Fix.** Both kinds share the check. Keepalives are not subject to it. A replica whose clock is that far off could not
  talk to its neighbours before either, since their answers return on a path of segments.
- **Test.** `one_hop_packets_must_be_current`.
