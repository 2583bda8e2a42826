# Running without root, and in a container

## The problem

Every system test ran the product as root, with socket buffers of 4 MiB. Banks have neither (PU-6 to PU-8).

## A plain user in the tests

| Option | Against |
| --- | --- |
| Another uid, with `setpriv` | Several hundred tests write and edit the product's files as root, and each would need a `chown` |
| Root with no capabilities | The product still sees uid 0 |
| **A user namespace in which root's files are user 900's** | The files that root owns outside the test's folder look like the user's too, so a stray write to `/etc` would pass |

The starter is a static C program that ends in `exec`, so the test's signals and preloaded libraries reach the product alone. `net.core.rmem_max` is the whole machine's,
so a preloaded library caps the request. Tests of two users choose their own, as before.

## Stopping without a socket filter (PU-7)

A stopping gateway must take no new connection, and still end the handshakes that it has answered. Its filter on SYNs now needs `CAP_NET_ADMIN`.

| Option | Against |
| --- | --- |
| The listener from systemd | Nothing for containers |
| A backlog of zero | By the kernel's source, it drops the handshakes' last packets too. Not tried |
| A least TTL of 255 | Connections inherit it. Not tried |
| **Bind the listener to a device that does not exist** | Needs Linux 5.7. A SYN is refused at once, where it was sent again after a second |

Three stops with distant clients reset 15 and took 2.3 s each. Now they reset none, in 0.4 s.

## Process 1

The kernel drops a signal to process 1 that has no handler, so a router never ended at SIGTERM, and the others could miss one during their start.
A handler for the router alone would have left that window. An early handler for all would be called by the runtime's, and end a gateway's orderly stop.
So process 1 forks, and only passes signals on and reaps.

## Small buffers (PU-6)

The find's test wanted an alarm whenever the buffer is small. That would be a 503 for ever on a default Debian and in most containers, at loads where nothing is lost: 8,000 a second held.
So the alarm stands once such a buffer has dropped a packet. `tessa doctor` names the limit beforehand. Replicas have no such alarm.

## A TRC with no end (PU-14)

I first refused it in the parser. A model tester saw that a folder which has one would then never open again, even after a trust reset. So only `trc sign` and `trc verify` refuse it,
and the same for `authorityCertIssuer`. A running member still takes such a TRC if its voters have signed it with other tools, and a member's chain is not checked for this.
