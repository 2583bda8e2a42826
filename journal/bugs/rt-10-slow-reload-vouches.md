# RT-10: After a slow reload the router vouched for a dead link

- **Found by** an independent model tester.
- **Showed as** "up" until 6 s after a cut that came while a reload waited for its disk.
- **Cause.** All workers stopped while the folder was read, and their successors took the keepalives that had waited for
  proof of the present.
- **Fix.** A thread of its own reads the folder while forwarding goes on. The time between two sets of workers counts as
  a stall, as does a round that takes over 100 ms.
- **Tried.** Dating proof by the kernel's arrival times was rejected on paper: they are on the wall clock, so a step of
  it would make links overdue.
- **Test.** `tests/system/router/test_slow_reload_vouches_for_no_dead_link.py`.
