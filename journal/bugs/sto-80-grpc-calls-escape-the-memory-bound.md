# STO-80: gRPC calls escaped the bound on a replica's memory

- **Found by** an independent model tester.
- **Showed as** 303 MB more, and no alarm, with 600 clients that each made 256 calls and took no reply. It was 222 MB when they took them. Release 0.2 has it too.
- **Cause.** A response that calls share counts once towards the 64 MiB, and a call's own state in HTTP/2 did not count at all. That state's tables
  keep their greatest size for the connection's life.
- **Fix.** The most calls that a connection has had open at once count 2 KiB each, past the first eight. While the bound is passed, such a connection
  is ended with a GOAWAY [once its calls are answered](sto-83-goaway-lost-calls.md). Only while that lasts is it behind, and can be closed with the alarm. Both cases now leave 55 MB.
- **Not chosen.** Fewer calls for each connection: slow lookups would hold up the others. To close at once: sound clients would lose calls.
- **Cost.** While memory is short, a client that has had over eight calls open has to connect anew, as gRPC libraries do by themselves.
- **Tests.** `clients_that_made_many_calls_are_asked_to_go_only_when_memory_is_short`, and `tests/system/replicas/test_unread_grpc_replies_stay_within_the_memory_bound.py`, which failed without the fix.
