# KN-23: Tests that fail by chance

- **Found by** repeating the suite under the old sender ([ci-and-fuzzing.md](../ci-and-fuzzing.md)).
- **Repeated** without root, on two cores of a machine that other work was filling. The tests without a network passed once, and those with one twice
  with two labs at a time. With four labs, one of 181 failed: a stopping gateway reset a client. [GW-11](gw-11-restart-resets-clients.md) has its probable cause,
  which is mended. A thousand more stops of the same build did not repeat it.
- **"Killed and paused hosts"** passed 40 runs of 40, four at a time on two cores. It had failed 6 of 84.
- **`lab up`** returned with every segment stored in each of some 50 starts, with replicas paused in bursts, or ten labs on one core. We changed nothing.
- **The script as03b,** an expected failure, held once in 20 runs on a full machine. A wait of 1.1 s before the stop repeats that: the flow falls quiet, the sender
  knocks, and the payment never leaves. as03 could pass for nothing in the same way. Both now make sure that it has left.
  Once the payment was acknowledged after SIGSTOP had been sent, which would have failed as03. The rig now waits until every thread has stopped.
- **Left.** The tests with stock SCION are skipped unless `TESSA_SCION_BIN` names its programs.
