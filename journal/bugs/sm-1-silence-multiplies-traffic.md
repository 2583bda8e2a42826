# SM-1: One stalled host has everybody's messages refused (open)

- **Found by** a model's study of slow machines.
- **Shows as** 134,000 to 193,000 refused messages of bystanders, for over 10 s, after one host stops once for 500 ms. Machines' lines are 70% full ([the runs](../emulated-machines.md)).
- **Cause,** confirmed by switching rules off in groups. Each sender to the silent host probes all paths, copies its packets and tries rivals, and nothing bounds the sum. That fills other
  lines, whose flows time out, do the same, and move to longer paths. In one run probes rose from 30 a second to 15,977, while first sends halved.
- **Test.** `test_slow_machine_harms_only_its_own_flows.py` expects the failure in `slow/one-stall`, `slow/short-stalls` and `slow/half-idle`, with `--full`. Each broke on three seeds of three.
- **Tried.** [A budget for trouble](../a-budget-for-trouble.md) ends all three collapses, but slows failover from lossy links.
- **Partly mended** by [a share for hosts among queues](../among-queues.md). `slow/one-stall` holds, and is no longer expected to fail. Repeated stalls still break the promise at times.
- **Then** [delay and false alarms stopped moving flows](../moves-in-vain.md). In the trials a host that wakes after seconds harms no bystander, and short stalls cost more than they did.
