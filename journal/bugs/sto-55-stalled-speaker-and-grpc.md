# STO-55: A stalled speaker puts a dead peering link back in gRPC answers (open)

- **Found by** an independent model tester, who tried the fix of STO-13.
- **Shows as** about a second of answers that list the link, and are not marked partial. Not traced, and no fix tried.
- **Test.** `repro/run STO-55`, expected to fail.
