# Sharing a receiver among members that distrust each other

## The problem

At 16f9847, four abandoned messages of 16 MiB blocked an endpoint for 55 s, and 1,000 of another member's
1,430 payments failed. One member could take all 100,000 sessions, or all 2,000 handshakes a second.
And the limit of 16,384 open messages counted from the oldest, so one that stuck had 33,700 others refused.

The options below were weighed on paper. Only those in bold were built.

## The inbox

| Option | What happens |
| --- | --- |
| Count only bytes that have arrived; the largest holder gives way | Eight honest messages of 16 MiB fill the inbox when each is half there. The largest holder is the one nearest its end, so none need ever finish |
| The same, but the oldest is spared | One finishes at a time, while the rest are sent and dropped again and again |
| A fixed share for each member | 64 MiB among 420 is less than one statement |
| **A claim for the whole length, which gives way** | A claim costs no memory until bytes come. It yields when it has stalled for 1 s, or to a member that would still hold less. Equals do not displace each other, so they finish in turn |

Whole messages that wait for the application cannot be displaced. For them a member must **leave free as
much as it holds** (Choudhury and Hahne's dynamic threshold for switch buffers). One member gets about half.
Several that collude can still fill the room, but only while the application does not read.

Both rules would let a member's two statements refuse its own payments, so messages over 64 KiB have a room of their own.

## Handshakes

"Share by proven member" cannot be done here: the proof is the expensive part. A hello shows its
credential in clear, so anybody can send hellos in a bank's name, and a share for each claimed name would
be a tool for locking that bank out. A cookie does not help either, since the answer follows the
reversed path to whoever sent the hello, whatever name it bears.

What a caller cannot choose is the near end of its path. So **half of the budget is divided along the
tree of arriving paths**, evenly at each branch, with a quarter share kept for a newcomer. Hops that a
caller invents behind itself only divide its own share. Keeping a whole share would halve the budget at
each of up to nine hops, and leave a distant member two handshakes a second.

Refusals are shared in the same way, since "unknown session" is how senders learn of a restart.

## Once only, with no window

The receiver kept a byte for each message from the oldest open one. It now keeps runs of numbers, so a
million messages behind one that is stuck take two entries. Gaps come only from messages that are open or
were given up. At 32,768 entries the receiver asks for a new session.
