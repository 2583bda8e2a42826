# Messages on QUIC, or on a light layer of our own

## The problem

The full network has 200,000 flows that each send a few messages a second. Whatever carries them is
paid for per flow (handshake, memory) and per message (CPU, packets), and it decides how soon a lost
message goes again. QUIC is well kept and already in the tree for control traffic, so a layer of our
own needed numbers to justify it.

## What was built

Commit 70e0dfe has both behind one driver, `crates/endpoint/examples/on_quic.rs`: two hosts in one
process and in virtual time, 2,000 flows, 5,000 messages a second in the sizes of the peak workload,
50 ms each way, SCION headers on both, work done in 4 ms rounds. Every delivery is checked.

- **QUIC** (quinn-proto 0.11): a connection per flow, a stream per message, and the end of the
  stream's other direction as the acknowledgement. It got the cheapest mutual handshake we have
  (Ed25519 raw keys, no certificate chain), no MTU discovery and no idle timer.
- **Light layer**: Noise IX from `snow`, AES-GCM from aws-lc, and our own receipts.

`cargo run --release -p tessa-endpoint --example on_quic -- quic|light 5000 SEED`, seeds 1 to 3,
alternating. Times are the thread's CPU time for both hosts, on a machine that was busy with other
work, so their ranges are wide.

| | QUIC | Light layer |
| --- | --- | --- |
| CPU per message | 45.6, 58.7, 46.5 µs | 5.2, 7.7, 6.2 µs |
| Packets per message | 3.30 | 2.10 |
| Bytes per message | 857 | 787 |
| CPU per handshake | 597, 666, 766 µs | 371, 386, 342 µs |
| Packets and bytes per handshake | 6.0 and 3,989 | 2.9 and 661 |
| Memory per flow, both ends | 57 KiB | 6 KiB |
| Worst delay, no fault | 156 ms | 52 ms |
| Worst delay across 120 ms of total loss | 440, 552, 496 ms | 196 ms each time |

## The choice

The light layer. At 500,000 messages a second QUIC's share alone would be over 20 cores, and
200,000 flows would hold 11 GiB.

- QUIC acknowledges the acknowledgement, which is the third packet. Our receipt is never answered.
- A 21 KB message is larger than QUIC's first congestion window, and a quiet flow never grows that
  window. That is the likely cause of its 156 ms without any fault.
- A connection learns of a loss alone. It cannot be told "this link is gone, send again what you have
  on it", nor send one packet on several paths. The outage above gave neither side a notice; with one
  the gap would be wider.

What we gave up: years of work on congestion control. Ours is one plain window per session and one
per host, which suits short messages and only just suits bulk.

## Wrong guess

The handshake was expected to be where QUIC loses most. It is within a factor of two. The steady
cost is the larger gap, at seven to nine times.
