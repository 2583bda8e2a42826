# OP-41: A new forwarding key is an outage for a member with only stock routers (open)

- **Found by** an independent model tester, with stock SCION 0.15.1.
- **Shows as** 3.1 s of delay if the replicas are reloaded 2 s after the last router. After 8 s, up to 189 of 1,595 messages were not sent and 50 unknown.
- **Cause.** A stock router accepts one key, so from its restart it drops every path that was made with the other.
- **Tried,** with routers of ours that have one key. Changing two routers one at a time, each drained, still held payments up for 1.3 to 4.1 s, in two orders of the steps:
  replicas sign for all links with one key, and a host keeps its old paths until they fail.
- **Why it stays.** No path is good on both sides of that restart. Every host would have to hold each segment under both keys, where stores and hosts, stock ones too, keep only the newest version. That was not built.
- **The manual's steps were run.** Beside a Tessa router, draining lost and delayed nothing. But once the link was undrained, hosts held dead paths over it, and a failover took 4.1 s.
  Left drained until the old segments had expired, it took 0.04 s, so operating.md now says that. With only stock routers, running ours in their place meanwhile lost nothing and delayed by 0.76 s at most.
- **Test.** `tests/system/router/test_new_forwarding_key_does_not_stall_stock_routers.py` is expected to fail.
