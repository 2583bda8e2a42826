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
