# STO-80: gRPC calls escape the bound on a replica's memory (open)

- **Found by** an independent model tester.
- **Showed as** 303 MB more, and no alarm, with 600 clients that each made 256 calls and took no reply. It was 222 MB when they took them. Release 0.2 has it too.
- **Cause, by reading.** A response that calls share counts once towards the 64 MiB, and a call's own state in HTTP/2 not at all. That state's tables
  probably keep their greatest size for the connection's life.
- **Not fixed.** No attempt was built. Counting each call would close the clients that take no reply, but the larger part stays after the replies have left.
  That needs fewer calls for each connection, or a charge for as long as it lasts, which would close sound clients.
- **Test.** `repro/store/sto80` is expected to fail.
