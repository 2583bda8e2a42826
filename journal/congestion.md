# Telling a queue from a longer path

## The problem

A sender must fill a thin line and keep its queue under 50 ms. But three other things look like a queue: a
path that has become longer, routers that start to batch, and a host that stalls. Slowing down for those
refuses payments on an idle network. The routers give no sign, so there is only delay and loss to go by.

## Options

Figures are from the simulator: two senders offer 200 Mbit/s to a line of 100, which carries 4,600 messages
a second. The first two designs were never committed.

| Rule for "this is no queue" | Two senders | Failed on |
| --- | --- | --- |
| The round trip stays flat through two back-offs | 3,651 and 796 | The other sender takes up the slack, so a real queue is flat too |
| The same for loss, after halving | 4,913 and 217 | A full queue loses as much as before. One sender came to tolerate any loss |
| Delay slows only a full window; a steady delay is tolerated | 3,167 and 1,437 | Equal targets do not make equal shares |
| That, with Copa's target of a fixed number of bytes (c014955) | 2,298 and 2,306 | Real routers: see below |
| That, with 3 ms for each node, and a delay that a third less does not shorten is tolerated (784446e) | 3,160 and 1,208 in one variant | The first row's fault again |
| That, but never after the queue has overflowed (a30d3c9) | Over a third each | |

**Real routers.** With Copa's target, any delay q that is not ours limits a flow to 128 KiB in q. In
`heavy-flow.yaml` the routers' batching added 23 ms. The window fell from 6 MB to 700 KB while the round
trip stayed as it was, and 86% of the messages were refused. No simulated test had shown it, since those
with heavy flows had no batching. After the fix all 1,120,193 arrived, within 223 ms.

The ambiguity is real: noise looks like endless competition. We chose to err towards sending, up to 100 ms.

## Smaller findings

- **Late answers must feed the window.** An overdue packet has left it, so at first its answer was ignored.
  In an overload nearly all are overdue, and the controller saw nothing for seconds.
- **Halving is too slow** when the round trip is already 1.3 s. A back-off goes straight to the rate that gets through.
- **Loss tells no share.** A full queue dropped 98% of one sender's packets and 2% of the other's. Backing
  off by the loss left them at 299 and 3,562; fixed factors share better.
- **"A silence means a longer path"** also fired in overload, and left windows of 1 MB that tolerated 1.5 s.
  It is now ignored while timeouts are mostly false.
- **A turn of one packet** at the host's window would have one receipt each, so a turn is 8 KiB. We expected that
  to mend a dip in the overload test, and it did not: the dip is receipts that queue behind messages.

## Not done

Routers that know their rate, queue fairly and mark ECN would remove the ambiguity for lines, though not
for hosts. Receipts can carry the mark, but that design was not built, so there are no figures for it.
