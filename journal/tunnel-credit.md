# How a tunnel slows a writer, and how it ends

## A cut that looked like an end

A tunnel set its sockets' linger time to zero when it saw a failure. A process that is ended sees
nothing, and the kernel closes its sockets in order: SIGTERM, SIGINT or SIGKILL beside the reader gave
a clean end after 4.7 of 10 MB, 24 times of 24.

Catching the signals would have left SIGKILL and crashes. So the default is turned round: a socket
lingers for zero seconds from its first moment (accepted ones inherit that from the listener), and gets
an orderly close only once both directions are written. Signals are caught only to tell the far end,
which otherwise finds out from its pings within a minute.

## One reader froze all

A frame stayed unacknowledged until it was written to the socket. That slowed the writer with no
mechanism of its own, but the waiting frames counted against the session and the inbox, which all
connections share. One client that stopped reading froze 20 others for 11 s in every 30.

| Option | Why not |
| --- | --- |
| Raise the session's limits | 16 stalled readers at 2 MiB fill 32 MiB; any limit only moves the number |
| A session for each connection | A handshake, and two signature checks, for each; and the inbox is still shared |
| Reset a reader that stalls | A paused download is no fault |
| **Acknowledge at once, and grant credit for each connection** | Chosen. It is what QUIC and SSH do |

The first two were not built: the count of stalled readers that breaks them follows from their limits.

Acknowledging at once costs two things. The inbox no longer bounds memory, so the credit must: open
connections share 64 MiB, between 128 KiB and 2 MiB each, and a frame costs 128 bytes on top of its
data, so that a peer cannot fill memory with empty ones. And an acknowledgement no longer means
"written". A side that forgot a connection once its end was acknowledged would answer a slow reader's
next credit with a reset, and so break a transfer that was whole. Hence the frame "done".

A wrong guess: the first test measured an echo as soon as the 40 stalled writers were blocked, and saw
1.3 s. A writer blocks long before its tunnel has sent what the kernel holds, so that was a queue of
bulk data, not a freeze. The test now waits until the byte counter stands still.
