# STO-29: One greedy host stopped its replica's lookups, long after it had gone

- **Found by** an independent model tester.
- **Showed as** "the path servers are busy" for every new destination, for 25 s after a burst of 12 s.
- **Cause.** Clients were admitted in turn, but the questions to a core then shared one queue, in order of arrival. A question
  stayed there after its client had been told "busy".
- **Fix.** Of equal needs, the question whose client has fewest open leaves first. While the window to a core is full, each
  tick drops the queued questions that nobody waits for. Those that wait for a connection stay, since they time its silence.
- **Not done.** A host does not leave a replica that stays busy. Its siblings' caches are cold, and an overload is usually shared.
- **Test.** `a_greedy_host_delays_no_modest_one_and_leaves_no_questions_behind`.
