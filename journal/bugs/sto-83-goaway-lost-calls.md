# STO-83: The GOAWAY that gives memory back lost sound clients' calls

- **Found by** an independent model tester of the fix for [STO-80](sto-80-grpc-calls-escape-the-memory-bound.md), which caused it. No release has it.
- **Showed as** UNAVAILABLE for 28 to 726 of 44,000 calls of stock clients that made 40 or 200 at a time, while others filled the replica's 64 MiB.
- **Causes, by reading.** After a GOAWAY, h2 takes a window update for a call that has crossed it for a protocol error, and ends all open calls. And a socket that is closed with bytes unread is reset.
- **Fix.** New calls are told busy until none is open. Only then does the GOAWAY leave, and the replica reads on for up to a second. The same load then lost no call.
- **Cost.** Those busy replies: 44 of 94,000 in two runs.
- **Test.** The end of `clients_that_made_many_calls_are_asked_to_go_only_when_memory_is_short`, which fails without the fix.
