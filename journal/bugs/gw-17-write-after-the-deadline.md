# GW-17: A paused gateway's request reached the application after Tessa-Deadline

- **Found by** an independent model tester.
- **Showed as** whole requests 5.2 s late, resent by the kernel, and 3.6 s late, written after a pause that followed the
  check.
- **Cause.** Only the process stopped the kernel's resends, and no check can cover the gap between itself and the write.
- **Fix.** TCP_USER_TIMEOUT is set to the time left before each write. The write goes through `cutoff::before`, on a copy of
  the descriptor that a timer's signal spoils at the deadline; a paused thread handles that signal before it goes on. `recv`
  links its files and writes its lines the same way.
- **Cost.** Five more system calls a write.
- **What that left.** Linux has no absolute deadline for bytes that it has taken. Its user timeout starts
  again at each sign of progress and stands still in a suspend, so the rest of a request can trickle out of a paused gateway.
  Holding the last byte back would narrow that, but a queue on the way or the application's own socket can delay any byte
  after it has left. Only the application can close the gap, by the header.
- **Test.** `a_call_after_a_pause_or_behind_a_full_pipe_fails_at_the_deadline`, and the scripts gw17a and gw17b.
- **Second fix.** The last byte of a body over 4 KiB is now held back until the kernel has sent all the rest, which TCP_NOTSENT_LOWAT reports. Waiting for its acknowledgement too would cost each such request a delayed ACK.
  `tests/system/deadlines/test_request_does_not_trickle_out_of_a_paused_gateway.py` was expected to fail until then.
  It costs a long request one more write, and one that is paused halfway is unknown even if it would have ended in time. Delay after the last write remains, and no sender can prevent it.
- **Since 0.3.** The request can still be late, but its outcome is no longer inferred from time. The script gw17d shows that.
