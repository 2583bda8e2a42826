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
- **Two tests of operations** fail on a starved machine. Both passed 4 of 4 on two cores shared with ten busy loops. On one such core they failed 5 and 3 times of 5. Neither was changed.
  - `links_are_added_drained_and_removed` fails on its first payment, which needs a lookup and a handshake. Starved, that took 1.2 to 1.6 s with no link touched, and once found no path in 5 s.
    With time to spare it takes about 0.2 s or 0.55 s. In the one slow case that was traced, a replica awaited the same core as its first and as its second ([KN-13](kn-13-unsigned-reports.md)), since
    their order changes as connections come up. A core answers two open questions once, so the other waits out its 0.4 s. Counting that answer twice would give up the second opinion, so this stays.
  - `a_member_is_restarted_one_process_at_a_time` had delays of 1.25 to 2.35 s, and once late replies. Beside twelve loops its longest delay was 0.3 to 1.3 s, and 0.2 to 0.4 s with no restart.
    The slowest message was resent through the stopped router before it took the other, as hosts do [while timeouts prove false](../../docs/internals/failover.md#when-to-resend). That is a known issue.
- **The script sto58** failed once at a load of about 75, with its replica at 98% of a core: one new host of three reached no path server. That was [the product's fault](sto-58-full-pool-keeps-hosts-out.md), and is mended.
- **Left.** The tests with stock SCION are skipped unless `TESSA_SCION_BIN` names its programs.
