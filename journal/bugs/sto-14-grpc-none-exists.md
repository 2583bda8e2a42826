# STO-14: The gRPC lookup said that no segment existed at a cold start

- **Found by** an independent model tester.
- **Showed as** status 0, empty and not partial, for one core and a member that was about to register there.
- **Cause.** A core never owed segments to a question about its own shelf, and a cached set with other cores' segments
  was filtered down to nothing without a second look.
- **Fix.** An empty response is partial in the replica's first minute, and otherwise comes from a set that was read
  anew. A call that names a domain whose TRC has yet to come is told busy in that minute, not that it is wrong.
- **Test.** `tests/system/lookups/test_grpc_never_says_none_exists_at_a_cold_start.py`.
