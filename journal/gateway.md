# The HTTP gateway

[Keys that settle](keys-that-settle.md) has since replaced the dating of requests, the audit file's write-ahead log and the meaning of a 4xx. The threads, the label of plain
messages and the socket that refuses to write late still stand. The figures are from before.

## The problem

A bank's payment engine is in Java or Python, and had only the TCP tunnel. That turns "not sent" and
"unknown" into one reset, shows every caller as 127.0.0.1, and leaves no record. The target was 50,000
payments of 2,425 bytes a second through a pair of gateways on 4 cores each, and under 1 ms added to one.

## Where an outcome could go wrong

| Case | First design | Now |
| --- | --- | --- |
| The application answers 500 | | Unknown, never "not sent": it saw the message. Only a POST of which no byte was written is declined |
| The receiving gateway is stalled between its check of the time and its write | | The socket itself refuses to write late. A timer and a write that are both due run in either order |
| The sending gateway is stalled | The timeout ran from when it read the request, so it sent what the client had given up | It runs from the kernel's timestamp |
| The application is stalled, with the request in its socket | | Out of the gateway's reach. `Tessa-Deadline` lets the application refuse. `Expect: 100-continue` would prove that it is reading, but costs a round trip, and not every server answers it |
| The first of several instances is dead | Open a session first, with a share of the timeout | That said yes for a session that was open and silent, so the message then waited out its whole timeout and the second instance was never tried. A message now keeps a reserve, and ends as not sent if it has not left by then |

The two headers travel in a label beside the body. An envelope inside the body would have needed
sniffing, to tell it from what `tessa send` sends, and would have cost part of the 16 MiB.

## The audit file

One line for each message, written when it ends, loses every message that is under way at a crash: just
those that an auditor will ask about. Two lines for each make every reader join them. So the first line
goes to a write-ahead log, and reaches the file only if no second follows. Only the log is synced for each
batch, which makes it one sync and not two.

That is four syncs in a payment's way, and it shows below. Telling the outcome before its sync would save
two, but after a power loss the file would then say "unknown" of payments that the client saw acknowledged.

## Speed

`gateway_load`, on 32 virtual cores (AMD EPYC). Ranges are of three runs; the first row has two, and the
earlier sender. "Added" is the median through the gateways less that of the library alone (0.7 to 0.9 ms).

| Design | At 50,000/s: median delay | Cores, sending / receiving | Added to one | With audit files: a second, added |
| --- | --- | --- | --- | --- |
| Work stealing, a task for each message and each connection (05429dc) | 263 to 361 ms, growing | 3.3 to 3.4 / 2.3 to 2.5 | 0.69 to 0.88 ms | Far behind; 3.7 ms |
| No task for a send or for a connection to the application, no copy of the body (e1806a8, measured at c014955) | 2.0 to 2.2 ms | 2.8 to 2.9 / 2.7 to 2.8 | 0.65 to 0.91 ms | 28,900 to 32,000; 2.9 to 3.5 ms |
| **A runtime for each thread** (e85c3e7, measured at 88c4ae9) | 1.9 to 2.1 ms | 2.4 to 2.6 / 2.6 to 2.7 | 0.63 to 0.84 ms | 30,700 to 46,000; 2.5 to 3.3 ms |

The second row also has the new sender, so its gain is not the gateway's alone. In the third, the audit
figure includes freeing a POST's turn before its outcome is on disk. The third has the worse 99th
percentile (6 to 11 ms against 5 to 6), which was not traced; it was kept for its eighth less processor time.

In the first design the three HTTP threads were full and the host's thread was not. In a profile on a busy machine, 33% of the sender's time
was their share of the kernel, 19% their `malloc` and `memmove`, and 19% the host. A gateway that falls behind gets
slower still, since its clients open more connections and each is cold in the cache.

With audit files the target is missed. The sender then uses 3.0 to 3.5 of its 4 cores, and no one item stands
out: the audit thread takes 12 to 14%, JSON 3% and SHA-256 2 to 3%. Not tried: another allocator, which would be the
whole program's and so every router's; fewer checkpoints; and HTTP/2, which would save system calls.

It was not the disk. With both files in memory (`TMPDIR=/dev/shm`) the rate fell nearly as far, since each record crossed to the audit
thread and back by itself: two wake-ups, and a buffer that one thread made and another freed. Now each thread gathers its records
in one buffer, and one task takes that there and back. In turn on a busy machine, with the files in memory and 50,000 offered, the old design
carried 17,054, 17,336 and 18,368 a second, and the new one 36,781, 36,459 and 15,851. A single payment gains nothing: its four syncs of 0.5 to
0.6 ms each are what binds. Writing over a log that is already allocated would save 13 to 26% of each, and was not built.

A wrong guess: `top -H` showed each gateway's main thread at 100%, which looked like a spinning loop. The other
threads' shares alone added up to the process's time.

The first benchmark printed 50,000 a second for a gateway that was ten seconds behind, because it divided
by the time in which payments were offered. It now divides by the time until the last reply.
