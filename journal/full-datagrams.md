# Packets that run on across datagrams

## The problem

The headline figures used datagrams of 60,000 bytes, which no carrier's line takes. With whole packets inside
1,500 bytes one machine held 500,000 messages a second and delivered half of 1,000,000. Those datagrams are all of
different lengths, and the kernel handles a batch as one (GSO, GRO) only if all but the last are equal. A throwaway
relay with no checks showed the size of it: 1,000,000 a second took the whole machine with whole packets, and
18 cores with full datagrams, the same as with large ones.

Separately, bundles ignored a link's `mtu`. On a line that dropped IP packets over 1,400 bytes, 2,105 of 3,000
payments failed, and nothing said why.

## The options

| | Equal lengths | Bytes wasted | A lost datagram costs |
| --- | --- | --- | --- |
| Whole packets (16f9847) | No | None | Its packets |
| Whole packets, padded (on paper) | Yes | Up to half: a 1,028-byte message and its headers leave room for no second one | Its packets |
| Large datagrams, split by IP (on paper) | | None | The whole batch |
| **One stream, cut evenly** (`28c24a0`) | Yes | 12 bytes in 1,472 | The packets that touch it |

The price is that a packet which touches two datagrams is lost with either. A full-size packet in a batch always
does, so 1% of datagrams lost is 2% of those packets. A lone one goes as it is. We took that, since a sender
leaves a lossy link anyway.

Headers are not written into the stream. They go to the kernel as separate parts, so a host can seal a packet
where it lies. The receiver moves the front of each split packet over the next header: half a packet for each
datagram, in a buffer that the kernel has just written. Only pieces that arrive apart are copied and kept. They
join in any order, since otherwise one swap of two datagrams would cost three packets.

Numbers count up by thread, not by peer. They need only be consecutive within a batch, so threads share nothing.

## Finding a narrow line

Because the stream can be cut anywhere, a narrow line can carry every packet, and no sender has to hear of it.
What is left is to measure it.

| Way | Cost on a line that works | Why not |
| --- | --- | --- |
| ICMP and the kernel's route MTU | None | Used too, but the lines in question say nothing |
| Probing on a timer (on paper) | Four probes and answers a second on 14,000 ways: about 110,000 datagrams a second at full size | A sixth more of the kernel's work, to find a fault in 250 ms |
| **Traffic is the probe** | Two bytes a datagram | |

Each bundle tells the longest datagram that its sender has just received. An unconfirmed one first draws a short
question, because on a thin link the confirmation is usually just late, and because a dead link should not be
searched. Under load in a lab of 105 members, questions and answers were 0.3% of what routers sent.

A narrowed line gets no GSO, and the probes of full size leave as a train. A firewall on the same machine, or a
faulty card, sees a train as one long packet; single probes would pass it while all traffic vanished.

## What failed

- The first search gave each round of probes a new number. With a round trip over 200 ms every answer came too
  late for its round, and the line was never measured. A repeated round now keeps its number.
- We first meant the emulated links to unpack a degraded datagram and bundle the survivors again, as before. That
  would have made up long datagrams, and confirmed sizes that the line never carried. The links now see datagrams
  first and packets afterwards, and a line that is not hostile loses whole datagrams.
- A refusal by the kernel used to turn GSO off for a socket's life. Now nothing is remembered: each batch tries again, at
  the price of one failed call. Probes that the kernel splits would pass, so a refusal voids their round.

A link's `mtu` is its largest SCION packet, and so far its largest datagram too. Taking it literally would have
made jumbo frames useless under the usual 1,472, and raising it would change every path's packets. Hence `wide_lines`.
