# Control traffic: one-way messages on QUIC over SCION

## The problem

Members talk to each other only through the network, so a cut link cuts their control traffic, and
the replica at the far end may be dead, paused or catching up. The same logic also has to run in a
simulator. And 1,260 replicas share one machine in the lab, so an idle connection must cost nothing.

## Options

| Option | Verdict |
| --- | --- |
| gRPC over QUIC, as in SCION | Not built. Request and response as futures would put the protocol logic in tasks that a seeded simulator cannot replay, and most of our messages (link states, reports, offers) have no response |
| `quinn` with a custom socket | Not built. It hides what failover needs: which packet was authentic, and whether anything is unacknowledged. It also runs a task per connection |
| `quinn-proto` driven from the replica's loop, with framed one-way messages | Chosen |

The contract is small enough to simulate exactly: messages arrive in order, and are lost only if the
connection ends, which both ends are told.

## Decisions inside it

**The handshake proves a key, and the replica judges it.** TLS accepts any well-formed chain. Whether
the chain is trusted is decided per connection in the replica, again whenever trust changes. Until
then only trust material passes, and other messages are held (1 MiB at most). This one mechanism
covers a cold start between domains, a member that slept through a rollover, and the moment in a
rollover when a chain has not yet arrived. Dropping early messages would not have worked: the sender
has no way to learn when it became trusted.

**Make before break.** A silent connection first changes path, and then gets rivals at the member's
other replicas. It is closed only if a rival answers first.

**No address discovery.** SCION resolves the control service with an extra round trip to a random
instance. Our routers read the port of the service address as the replica's number, so the dialler
picks a replica in its first packet.

**Halves.** QUIC needs 1,200 bytes. SCION's own `default.topo` has 1,280-byte networks, where the
SCION header leaves less. Always splitting would double the packets, so the dialler splits only when
its path needs it, and a flag makes replies do the same.

**Siblings use a key derived from the member's internal secret**, not the member's certificate.
Replicas with an expired certificate must still form a majority, or they could not store its renewal.

## Figures

`lab up` on the 420-member topology, commit 169655a, on a machine shared with other work:

| | |
| --- | --- |
| Handshakes finished, counted at both ends | 14,416 |
| Handshakes begun | 15,109 |
| Path changes after silence, with no fault | 9,117, all during the start |
| QUIC bytes until ready | 524 MB |
| QUIC bytes when idle | under 0.2 MB/s for all members |

So about half of the attempts at a cold start are wasted: refused by a replica that is catching up,
or overtaken by a rival. We left that, at about 0.5 ms each, and were wrong: in a
[restart of all replicas](restart.md) the wasted attempts fed the overload that caused them.

## Wrong guesses

- **"Scanning 200 connections per wake-up is nothing."** It is 4 µs with warm caches. With 2,700
  processes the caches are always cold, and `Connection::poll_timeout` was among the top 15 symbols
  of a full-size profile (0.74% of the machine). Commit 8f486f2 keeps deadlines in one ordered set.
- **"A rival that answers first shows that the old replica is dead."** On a saturated machine the
  busy speaker waits for a core while its idle siblings answer at once, so rivals favour the wrong
  replica. The wait for rivals now grows with the slowest answer of the last 10 s.
- **"Three missed heartbeats mean that the speaker is gone."** The first full-size run, starved to
  8 cores, changed speakers 31,659 times, and each change dialled every neighbour. A replica now
  excuses its own stalls, and waits 3 s in place of 1.1 s for a while after any late heartbeat
  (5437589). A failure detector must not add work when the machine is slow.
