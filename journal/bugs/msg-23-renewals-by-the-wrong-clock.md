# MSG-23: A host renewed by the monotonic clock what ends by the wall clock

- **Found by** an independent tester of the core, as a lead; repeated with real processes under libfaketime.
- **Showed as** every payment declined as untrusted, for up to an hour, after the wall clock was set forward by over 24 h. A host that
  starts before its clock is set meets the same. A suspend does not, since the monotonic clock counts it.
- **Cause.** The host's credential lasts a day by its peers' wall clocks, and was signed again each hour of the monotonic one.
- **The same mistake elsewhere.** A route's next lookup was set from its paths' expiry, and did not move with the wall clock; the paths ran out
  until a payment asked for more. Paths that had merely expired were then reported as segments that "do not verify". Replicas look
  at the wall clock at every poll, and had paths again within a second of steps of 7 h and 26 h.
- **Fix.** The credential is renewed when either clock says so, before any handshake is read. A step forward brings every route's lookup as much nearer.
- **Test.** `a_host_that_started_with_its_clock_far_behind_is_trusted_once_that_is_set` and
  `paths_are_renewed_by_the_wall_clock_when_that_is_set_forward`; both failed without the fix.
