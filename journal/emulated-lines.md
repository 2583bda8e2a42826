# Rates, queues and noise on emulated links

## The problem
The lab's links had a latency and no rate, so nothing that a sender did to fill a line could be seen,
and every loss was either a scripted fault or an accident of the machine.

## A rate without a timer
A link is applied where its datagrams are received, from the kernel's time of arrival. A first-in,
first-out line then needs one number: when the last datagram that it took has left. A datagram that
would wait longer than `queue_ms` is dropped, and any other is held for its wait, its own length and the
latency. There is no token bucket, so there is no burst allowance to tune, and a router that is
scheduled late still sees the right drops, since it goes by when the datagrams came.

## Noise
| Option | Why not, or why |
| --- | --- |
| The run cuts a link and mends it 30 ms later | On a busy machine the mending comes late, so bursts grow just when delays are measured. Every change makes all routers read their slots again |
| **Each router draws its links' bursts from the seed** | No process has to be on time, and a router that is started again finds its place |

Only the second was built. Each direction has half of a link's bursts, so both may overlap, rarely.

The checker lets a fault excuse things: a saved segment over its link, and a slow lookup until 5 s
after it. Noise lasts the whole run, and would have excused everything. It is therefore recorded with
no links and no duration.

## What counts as a broken failover
A link that slows down stays a path for the checker. So messages that are rightly refused on a line
too thin for them break `failover_1s` if they are due within 5 s of the event, as the report's definition
says. Excusing them needs the checker to know what a line can carry for each flow, and a wrong guess would
hide real failures. A link whose `datagram_mtu` is 1,280 or more must stay usable.

## Two flows on one session
A receiver knew a flow by its two endpoints. Payments and statements between the same two now differ
by the key that masks a message's first bytes: the receiver tries each flow's, and the size that the
unmasked number implies rules out a wrong one before any contents are compared. Messages under 12 bytes
carry no number, so only one such flow is allowed between two endpoints.
