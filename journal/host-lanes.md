# A host on several cores

**Problem.** A host was one thread, so a clearing house stopped near 200,000 messages a second out or 300,000 in, however large its machine.
The target was 600,000 on four threads, with real sizes and 6,000 peers. Peers know one address, a host's credential names its port, and
a peer on 0.3 cannot be taught another.

| Option | Verdict |
| --- | --- |
| Several sockets on the port, steered by the kernel | A bundle holds many sessions' packets. Not built |
| A port for each thread, announced in the welcome | Hellos and peers on 0.3 still come to the one port, so it needs the last row as well. A firewall that passes only the known port would cost each message a timeout, and so would a restart. It would save only the passing on. Not built |
| One engine, with threads for encryption | Encryption is a tenth of a host's work. Not built |
| **The first thread reads everything, and passes it on in parcels. Each thread has an engine, and a port that it sends from** | Chosen. Nothing changes on the wire |

## Choices within it

- **Members are shared out, not sessions or hosts.** A member's share of an inbox, its routes and its peers' limits then need no agreement between threads.
  The price is that two hosts exchange no more than one thread carries.
- **A host starts with one engine.** Fixed shares from the start would be simpler. But every quiet host would split what it knows of links eight ways, and a lone message would wake two threads.
- **Processor time decides, not a backlog.** On a machine full of hosts every thread has a backlog, and none gets three quarters of a core.
- **Sessions do not move.** The first engine keeps those that it has, and sets the receipts' bit that asks for a new one, which 0.3 obeys too. So no record of
  deliveries ever changes threads. A member moves once, so a session that the first engine lacks can only be in its member's.
- **Two things must be shared, or a message is delivered twice or left unknown.** A second key would look like a restart. And a welcome says since when the host has forgotten nothing,
  so each parcel carries the first engine's time. Each has a test that fails without it.
- **Only the first thread knows when the socket was empty.** The others judge their timers as of its last such moment, and ask for one when a timer is due. Likewise they send nothing
  on trust that is over a second old.
- **Routers' notices go to all threads,** since a busy notice names only a session. One that says a link is down is passed on once its thread has matched it.
- **The loss estimate is not shared.** It is made of each packet's fate, and a verdict without that record could never be lifted. Threads exist only where each has
  thousands of packets a second to learn from. The same goes for limits at queues, where threads compete as hosts do.

Threads take a lock once a parcel. An application's thread takes one for each send and each answer, as before.

## Measured

6,000 peers in 24 members, the main job's sizes, an open load for 4 s, every message checked. 32 quiet virtual cores (AMD EPYC, no AVX-512), of which the host and its
application had eight. The host does not wait for batches; routers and peers wait 1 ms. One run each.

```sh
target/release/examples/host_load --members 24 --seconds 4 --threads 4 --out 600000
```

| | Offered | Acknowledged | Median; p99, ms | Cores: host; application |
| --- | --- | --- | --- | --- |
| One thread, out | 400,000 | 264,304 | 1,254; 2,023 | 1.00; 1.69 |
| One thread, in | 300,000 | All | 3.9; 8.0 | 0.85; 0.56 |
| Four, started by the load, out | 600,000 | **All** | 4.5; 6.7 | 3.32; 2.13 |
| The same, in | 600,000 | **All** | 4.0; 6.3 | 2.21; 0.80 |
| Four, spread beforehand, out | 600,000 | All | 4.5; 7.2 | 3.28; 2.10 |
| The same, in | 600,000 | All | 4.0; 6.7 | 2.25; 0.89 |
| The same, out, with the C library's allocator | 600,000 | All | 4.8; 52 | 3.49; 2.51 |

A message costs the host 5.5 µs out and 3.7 in, against 3.8 and 2.8 on one thread. The highest rate was not looked for. That passing a packet on costs an
eighth of handling it is an estimate.

## What went wrong

- **The first benchmark measured its application.** On Tokio's work-stealing runtime and the C library's allocator, that took 17 µs a message on a busy machine, and stopped at 130,000
  a second with any number of host threads. A runtime for each thread and mimalloc, changed together, brought it under 6.
- **A lane's queue was as small as a socket's,** 4 MiB. With six threads on four cores, all of one lane's senders lost packets and no others did, and then refused 117,000 messages. With 32 MiB and
  five cores, none were refused.
- On 12 cores of a busy machine, 400,000 a second in with threads that the load started had 74,000 of 2 million refused as busy, where spreading beforehand had none. The cause was not traced.
  Each session that moves costs both ends a handshake, just when they are busiest.

## What is left

- One socket takes all that comes. At 600,000 a second its 4 MiB hold about 10 ms, so a longer stall of the first thread loses packets.
- Members do not move between the other threads, so a load that shifts later can leave one of them full.
- The lab's hosts are drivers with one thread, so no scenario has a host with lanes, and no cut was timed under this load.
