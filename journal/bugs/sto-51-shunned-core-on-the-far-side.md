# STO-51: No path to another domain for 25 s, after a core's outage and then a cut between cores

- **Found by** an independent model tester.
- **Showed as** "no path is known yet", although the member's way over that core was sound and every process ran.
- **Cause.** A core that fell silent is no near core for 30 s. The cut then left it the only one with a way to the other domain, and
  near cores were chosen without regard to the sides of a parted domain. Only whole sets asked it, after two pauses of 3 s.
- **Fix.** The near cores include one on each side. That also covers a side whose core is merely the fourth nearest.
- **Test.** `a_core_that_was_down_a_moment_ago_is_asked_once_the_nearer_ones_are_cut_from_the_destination`.
