# GW-57: The tail of a batch was paid late if its client was bound to a device

- **Found by** an independent model tester. It is what the fix of [GW-50](gw-50-tail-of-a-batch.md) left. 0.2 did the same.
- **Showed as** 48 of 150 payments with a timeout of 1 s delivered after 6.9 s.
- **Cause.** The kernel finds a socket with `SO_BINDTODEVICE` only if it is asked for that device. The tunnel's look at its reader missed it too.
- **Fix.** If the peer has a loopback address or the gateway's own, and is not found, each device is tried.
- **What is left,** by reading: a bound client that uses another of the machine's addresses counts as one on another machine.
- **Test.** `a_local_peer_is_found_though_it_is_bound_to_a_device`.
- **Since 0.3.** Requests are no longer dated, so that fix and its tests are gone. A client that gives up voids its key: see [GW-24](gw-24-request-held-up.md).
