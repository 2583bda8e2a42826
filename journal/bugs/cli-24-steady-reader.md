# CLI-24: A slow reader lost what came before a reset

- **Found by** independent model testers. It is what CLI-17 left.
- **Showed as** about 128 KB of 500 KB reaching a reader that paused 10 ms, and later 200 ms, at a time.
- **Cause.** The reading side's tunnel heeded the reset at once, and the writing side's waited only a second for credit.
- **Tried.** Waiting while the socket's send queue moved each second. TCP opens its window in steps of 64 KiB or more, so
  a slower reader looked stalled.
- **First fix.** A side whose socket fails says so in a ping, and sends the rest with no time limit. The reading side gave up on a reader that
  took nothing for 5 s, or 40 s on another machine. So a reader that paused still lost data.
- **Fix.** No time tells a pause from a stop, so a reset now waits behind its data as an orderly end does.
- **Limit.** A program that is blocked in writing, and reads nothing for 40 s, gets the reset without the data, as it would over plain TCP.
- **Tried, and taken back (XE-1).** Dropping up to 16 MiB of such a program's writes, so that it would turn to reading. A model tester showed that an upload to a server which had closed then ended in order, in 7 runs of 8:
  both ends had been exchanged, and TCP has no reset after that. `test_upload_to_a_server_that_died_fails.py` shows it.
- **Cost.** A reader that never reads keeps its connection, like any idle one. [CLI-15](cli-15-unnoticed-reset.md)'s test wanted the reset at a reader with a full buffer, which TCP can only
  deliver by losing the data. It now reads up to the reset.
- **Test.** `a_reset_waits_behind_its_data_unless_the_reader_only_writes`, and the two `…_reader_gets_all_before_a_reset.py` in `tests/system/tunnel/`.

## Why no fix can exist

That limit is **not fixed**. It is among [the promises' assumptions](../../docs/promises.md#they-assume).

**Claim.** No tunnel does both of these, for a client whose server has written more than the client's socket holds, and has then reset:

- **A.** A client that only writes gets an error in the end. That holds today.
- **B.** A client that writes any finite amount, and only then reads, gets all that the server wrote.

**Premises.** The client is any TCP program, perhaps on another machine, so the tunnel sees only its segments.

1. Its kernel takes no more than its receive buffer while it does not read.
2. Only the end of the connection fails a write, whether by a reset or a timeout. A FIN does not. After that end its kernel takes no data.
3. The tunnel cannot keep the server from writing that much: the server's own kernel takes it.

**Argument.** Run a client that writes for ever. By A and 2, the tunnel ends its connection at some time, when it has taken *n* bytes. Now run one that writes *n* bytes and more than its send buffer besides, and then reads.
Until that time it sends the same segments, so its connection ends too. By 1 and 2 it gets one buffer, and B fails.

| Objection | Reply |
| --- | --- |
| Wait for ever | A fails, and the second client hangs too |
| Take and drop all that it writes | A fails: the writer never learns that its server is gone |
| Drop up to some amount, so that most clients turn to reading | B still fails past that amount. And below it, a client that writes and closes, which gets an error today, sees its lost upload succeed. That is XE-1's harm, traded for this one |
| Tell the server that its data was not read | TCP has no way to, and the server has reset already |
| Enlarge the client's buffer | That needs its machine and its rights, and has a limit |

**Plain TCP does the same.** With no tunnel, on loopback, a server wrote 500,000 bytes without an error and reset, while its client was writing 50 MB. The client's write failed, and it then read 128,000 bytes, in three runs of three.

**What still holds.** The client gets an error, never an orderly end, and what it reads is the stream's beginning. One that reads at all within 40 s, or is not blocked in writing, gets everything.

**To refute this,** name a segment that fails a write and leaves the socket able to receive, or one by which the two clients differ.

## A second reading: it stands

A model that had written none of this tried to refute it, by argument only.

- **It looked for such a segment.** Urgent data fails no write. An ICMP error fails none on an established connection, unless the program has asked for that. A closed window only blocks.
- **The argument proves that some limit is needed,** and not that it is 40 s. A longer one helps a program whose reader is another thread, and keeps an endless writer waiting for as much longer.
- No code changed with it, so nothing that works on 0.4 is lost.
