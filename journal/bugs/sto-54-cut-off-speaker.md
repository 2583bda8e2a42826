# STO-54: A core's speaker that is cut off from its siblings stops new lookups below it (open)

- **Found by** an independent model tester. Release 0.2 has it too.
- **Shows as** new hosts below a lone core refusing payments as busy for 35 to 50 s, although a majority runs. Hosts with paths pay on.
- **Cause,** from metrics and reading. Members' speakers stay connected to the lone replica, so its siblings get no reports, and all three say stale.
- **Not tried yet.** A speaker without a majority could hang up on its callers.
- **Test.** `repro/run STO-54`, expected to fail. It held by chance in one run of four.
