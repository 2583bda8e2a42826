# GW-30: A held-up request that expects 100 is sent after its client has closed (open)

- **Found by** an independent model tester.
- **Shows as** a POST with `Expect: 100-continue`, a timeout of 1 s and no `deadline`, paid at 6.6 s although its client closed at 2 s.
  It is a gap in the fix of [GW-24](gw-24-request-held-up.md).
- **Cause,** from reading. Writing `100 Continue` counts as a reply in `http/caller.rs`, so the request seems fresh.
- **Not tried yet.** Count only final replies.
- **Test.** `repro/run GW-30`, expected to fail.
