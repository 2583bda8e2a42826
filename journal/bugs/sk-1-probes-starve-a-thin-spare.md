# SK-1: Probes for a return starve the payments that need a thin spare (open)

- **Found by** a model tester.
- **Showed as** up to 34 of 260 payments refused, and delays of up to 2.9 s, after one cut, in 6 runs of 6. That flow needs under a twentieth of the line. 0.4 has it too.
- **Cause.** Traced: probes may take a quarter of a limit for each peer, but the limit is the host's. And a probe takes its tokens without waiting, while a new message waits until the bucket is out of deficit.
- **Untried fix.** Keep the quarter with the limit, and let no probe pass a waiting message. [A patch](../patches/probes-share-one-quarter.patch) does that for trials for a return. On b8d33ca1 it held 6 seeds of 6, with 368 ms at worst; the shared quarter alone broke in 4 runs of 12. The slow trials and the workloads were not run with it.
- **Test.** `failover/test_probes_for_a_return_leave_a_thin_spare_to_messages.py` is expected to fail.
