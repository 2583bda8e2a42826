# When it is safe to ask the receiver

## The problem

At 16f9847, `send_within(1 s)` to a stalled receiver ended as unknown, and the receiver was handed the
message 10 s later. The manual said to ask the receiver after "unknown". Whoever did, heard "no" and
paid again, paid twice. A message could wait in three places: on a link, in the socket of a stopped
process, and in the library's queue to the application.

A restart had the opposite fault. A quiet flow's first message after it was unknown, although no
process could have had it.

## How a message expires

These were weighed on paper. Only the last was built (`00b0281`).

| Option | Why not |
| --- | --- |
| A time to live, counted from arrival | Misses the link and the socket |
| The deadline on the wall clock | Clocks may differ by 2 s, which is the whole allowance. A receiver that is 2 s ahead would refuse every message with a shorter timeout, and one that is 3 s behind would break the promise without a sign |
| The sender cancels, and waits for a confirmation | "Unknown" mostly means that the two cannot talk |
| **The deadline on the receiver's session clock** | Chosen. It costs 4 bytes in a chunk and 4 in a receipt |

A receipt that shows `c` and arrives at `t` proves that the receiver's clock shows at least `c` at `t`.
Delay only makes that bound lower, so the error is on the safe side whatever a link does. The 2 s are spent so:

| | |
| --- | --- |
| Grace, so that a slow receipt does not make messages expire early | 0.5 s |
| Drift of 0.1% over the 10 minutes that a session may be silent | 0.6 s |
| Left for the application between the check and its use | 0.9 s |

Three things that were easy to get wrong:

- **The sender has queues too.** Our tests held packets and stalled receivers, and all passed. Then a starved
  full-size lab handed 35,056 of 442,969 messages over too late. A timeout was counted from when the
  host came to a message, and one with no time left still went out. A deadline is now fixed at submission.
- **The driver read its clock before its socket,** on purpose, so that a stall is not taken for loss.
  For this bound that is the wrong side: a process that is stopped between the two dates new receipts
  too early, and so overrates the peer's clock by the length of the stop. Packets now get a reading taken after them.
- **A welcome is cached and repeated,** so a late one shows a clock that is seconds old, and the first
  message expires on arrival. Restarting the clock at each repeat would make an earlier welcome a lie.
  The receiver returns the message instead, and the same receipt corrects the clock.

## One verdict for five cases

"Returned" means never handed over, and never to be under this number. It serves a message that has
expired, one that had to make room, one still queued when its endpoint closes, a session whose
credential has ended, and a question about a message that is not whole. The sender has one reaction:
treat it as never sent. This replaced the rule that "no room" in answer to a question meant "send it all again".

It is also why sessions need no renewal ahead of time. We had planned to spread new handshakes over a
rollover's grace period, until we saw that the workloads give none. When a credential ends, the receiver
returns what it has not taken, and the sender opens a new session under the new one. The price is up to two round trips for one message of each flow.

That was half right. Nothing was lost with 40 networks, but at full size a third of 200,000 flows shook hands in the
same seconds in which their paths were replaced: hosts went from 8 cores to 13, and the run collapsed. And flows stopped
for 4 to 6 s when a CA was slow to issue the new certificates. [renewing-sessions.md](renewing-sessions.md) has what came of that.

At first a sender gave a peer that had lost trust one second to answer for open messages. A slow application or
a busy machine then turned a routine change of keys into "unknown". The limit protected nothing, since that peer
gets no more bytes and could have answered at once, so it went.

## Restarts

The welcome says for how long nobody at this address can have had the old session. Messages that first
left within that time go again.

- **First idea: the process's age.** Wrong when the same process has forgotten the session, as it does
  to make room. So the time runs from the last session that it forgot.
- **An age is not enough with a floating address.** A standby is old, and yet knows nothing of what the
  other machine took. If the old session was answered within the claimed time, the sender believes none of it.
  A standby that starts between the last receipt and the message still passes, so the promise states the assumption.
- **"The successor saw this very packet" proves nothing,** since a link can deliver a packet twice.
- **A session's name is no proof that it lives.** A test of random links, restarts and applications left a flow
  dead in 5 of about 2,400 seeds. A delayed hello had reached the successor, which made a session of the same name
  with other keys, and dropped the sender's packets in silence. Version 1 had the same hole. Such packets now
  draw a refusal, and the sender tells a successor by its new key.

What was sent between a crash and the restart stays unknown. Only a disk could tell.

## The networks that a message came by

A SCION header names interfaces, and no networks. The receiver could find them only with the sender's
segments. So the sender states them, at 8 bytes a network, until a receipt shows that the receiver has
them for that path. Five networks in every packet would have been 40 bytes on a payment of 256.
