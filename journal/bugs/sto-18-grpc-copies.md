# STO-18: Each gRPC connection kept its own copy of every answer

- **Found by** an independent model tester.
- **Showed as** 405 MiB for 2,000 idle clients, of 76 KB of answers, still held after two minutes.
- **Cause.** Each connection kept up to 64 MiB for as long as it lasted.
- **Fix.** All connections share one budget, and an idle one gives its answers up after 5 s.
- **Cost.** A client that asks again after a pause has its answer encoded anew.
- **Test.** `tests/system/replicas/test_grpc_connections_share_one_cache.py`. The same lookups now leave 90 MiB at first.
