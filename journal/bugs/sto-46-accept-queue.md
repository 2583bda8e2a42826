# STO-46: Greedy connections that came back kept new hosts out

- **Found by** an independent model tester of the fix for [STO-42](sto-42-hosts-that-never-read.md), which caused it.
- **Showed as** each new host failing after 8 s, beside one address that asked on 2,000 connections, read nothing and reconnected.
- **Cause.** A replica accepted one connection in each round of all the others. Those that it closed refilled the kernel's queue, where nobody is told apart.
- **Fix.** It accepts 32 a round. New hosts then had their paths in 0.1 s.
- **Cost.** Up to 32 descriptors beyond the pools, of the 128 that are kept spare.
- **Test.** `tests/system/replicas/test_greedy_connections_that_return_keep_no_host_out.py`.
