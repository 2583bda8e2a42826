# GW-62: A batch that its local client's kernel paced was paid late

- **Found by** an independent model tester. It is what the fix of [GW-50](gw-50-tail-of-a-batch.md) left. 0.2 did the same.
- **Showed as** about 44 of 75 payments with a timeout of 1 s delivered up to 7.5 s after they were written. The client was paced to 200 KB/s, and gave no `deadline`.
- **Cause.** The client's kernel was asked what it holds only after the gateway's socket had been crowded, and this one never was.
- **Fix.** It is also asked after each 16 KiB, and from then on while it holds any back.
- **Cost.** At most one more netlink query for each 16 KiB, also for distant clients. Its effect on the rate was not measured.
- **What is left.** A backlog of which less than that has come is held up on its way ([GW-24](gw-24-request-held-up.md)).
- **Test.** `what_a_local_kernel_paces_stays_old_though_it_never_crowds_the_socket`.
- **Since 0.3.** Closed by voids, as [GW-24](gw-24-request-held-up.md) is; that fix and its unit test are gone. The scripts of GW-38, GW-50 and GW-59 hold.
