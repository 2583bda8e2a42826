# GW-50: The tail of a pipelined batch was paid long after its timeout

- **Found by** an independent model tester. It is what the fix of [GW-38](gw-38-batch-paid-late.md) left. 0.2 did the same.
- **Showed as** about 40 of 150 payments with a timeout of 1 s delivered 6.9 s after a local client had written them. There was no fault.
- **Cause.** An empty socket ended the doubt after a crowded one. But a kernel that paces refills it more slowly than the gateway refuses what has expired.
- **Fix.** Before that doubt ends, in any way, the gateway asks the kernel whether the client's socket has bytes unsent (sock_diag). If so, those keep the old date, though [later ones do not](gw-56-paced-pipeline-refused.md).
- **Not taken.** Letting the doubt outlast an empty socket for some time: pacing has no bound, and a client that posts large bodies one by one would be dated by its first.
- **Cost.** A netlink query for each look while a socket is no longer crowded and still in doubt.
- **What is left.** A client on another machine or in another network namespace cannot be asked. What its kernel holds back is held up on its way ([GW-24](gw-24-request-held-up.md)).
- **Test.** `what_a_local_kernel_held_back_stays_old_however_slowly_it_comes`. `tests/system/outcomes/test_voids_stop_the_tail_of_a_distant_batch.py` shows what is left, and is expected to fail.
- **Since 0.3.** Closed by voids, as [GW-24](gw-24-request-held-up.md) is; that fix and its unit test are gone. The scripts of GW-38, GW-50 and GW-59 hold.
