# GW-17: A paused gateway's request reached the application after Tessa-Deadline

- **Found by** an independent model tester.
- **Showed as** whole requests 5.2 s late, resent by the kernel, and 3.6 s late, written after a pause that followed the
  check.
- **Cause.** Only the process stopped the kernel's resends, and no check can cover the gap between itself and the write.
- **Fix.** TCP_USER_TIMEOUT is set to the time left before each write. The write goes through `cutoff::before`, on a copy of
  the descriptor that a timer's signal spoils at the deadline; a paused thread handles that signal before it goes on. `recv`
  links its files and writes its lines the same way.
- **Cost.** Five more system calls a write.
- **What is left, and cannot be fixed.** Linux has no absolute deadline for bytes that it has taken. Its user timeout starts
  again at each sign of progress and stands still in a suspend, so the rest of a request can trickle out of a paused gateway.
  Holding the last byte back would narrow that, but a queue on the way or the application's own socket can delay any byte
  after it has left. Only the application can close the gap, by the header.
- **Test.** `a_call_after_a_pause_or_behind_a_full_pipe_fails_at_the_deadline`, and the scripts gw17a and gw17b.
  The script gw17c shows what is left, and is expected to fail.
- **Since 0.3.** The request can still be late, but its outcome is no longer inferred from time. The script gw17d shows that.
