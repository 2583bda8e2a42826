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
- **No fix keeps both halves of the promise,** that a cut transfer ends in a reset, and after its data. Take two clients that write 50 MB, with 500 KB waiting for each. One then reads, and the other closes.
  Until the write returns they send the same segments, so the tunnel must treat them alike. Their kernels take no more data, and only a reset fails a write, after which they take none at all.

  | The tunnel | The one that reads | The one that closes |
  | --- | --- | --- |
  | Takes the writes, and drops them | Gets all, and the reset | Sees no error, and has lost its upload |
  | Waits | Hangs | Hangs |
  | Resets | Gets what its kernel had, and an error | Gets an error |

  Only the last misleads neither. The first was built, and taken back.
- **Tried, and taken back (XE-1).** Dropping up to 16 MiB of such a program's writes, so that it would turn to reading. A model tester showed that an upload to a server which had closed then ended in order, in 7 runs of 8:
  both ends had been exchanged, and TCP has no reset after that. `test_upload_to_a_server_that_died_fails.py` shows it.
- **Cost.** A reader that never reads keeps its connection, like any idle one. [CLI-15](cli-15-unnoticed-reset.md)'s test wanted the reset at a reader with a full buffer, which TCP can only
  deliver by losing the data. It now reads up to the reset.
- **Test.** `a_reset_waits_behind_its_data_unless_the_reader_only_writes`, and the two `…_reader_gets_all_before_a_reset.py` in `tests/system/tunnel/`.
