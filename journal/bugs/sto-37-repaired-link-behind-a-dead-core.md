# STO-37: A repaired link stays unused while the sender's core has no replica (open)

- **Found by** an independent model tester.
- **Shows as** "not sent" for all of 32 s, with `/health` ok. Killing the sender's replicas too cures it. It is a gap in the fix of KN-14.
- **Cause,** from reading. A host makes inquiries only if it hears no replica. Its own answer, but no link state reaches them.
- **Not tried yet.** Inquire also while the replicas are not fresh.
- **Test.** `repro/run STO-37`, expected to fail.
