# OP-94: A restored router ran on replaced secrets

- **Found by** an independent model tester.
- **Cause.** Only replicas read the [chain of acts](../chained-acts.md).
- **Fix.** A router refuses keys that are older than the chain beside them, and on SIGHUP a chain that lacks its last act. It writes nothing, so a whole backup of its machine
  agrees with itself. At its start it therefore asks the replicas which secrets their acts have replaced.
- **Not chosen.** A `data/` for routers: it is lost with the machine, and their unit has no writable path. To compare last acts: routers rightly lack the CA's.
  To stop a running router whenever a replica is ahead of it: that one may only have been reloaded first.
- **A start while no replica answers** was first left open (OP-94b). The router now forwards, asks each second, and acts on the first answer as it would have at its start.
  Until then no running process knows better.
  To forward nothing until then would stop every restarted router while the replicas are down. `tests/system/restores/test_restored_router_forwards_nothing_on_replaced_secrets.py` expects that failure.
- **Why no fix is possible.** Take two routers that start while no replica answers. One was restarted, and the other restored from before a replacement. Their disks are equal byte for byte, and so is all that they hear:
  sibling routers may be down or restored too, and neighbours' routers know nothing of the member's secrets. So both do the same. The first must forward, since paths are promised to outlive every replica.
  An expiry on the secrets would only turn that into an outage whenever the operator is late.
- **Cost.** One connection to each replica at a start, and those 200 ms if one hangs.
- **Test.** `tests/system/restores/test_router_refuses_replaced_secrets.py` and `tests/system/restores/test_restored_router_stops_once_a_replica_is_back.py`, which failed before, and `a_router_takes_no_folder_from_before_its_secrets_were_replaced`.
