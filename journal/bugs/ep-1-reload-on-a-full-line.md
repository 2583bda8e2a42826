# EP-1, WS-2: A reload on a full line resets a tunnel's connections (open)

- **Found by** an independent model tester.
- **Showed as** "the far end cannot be told of the new policy", at one reload in three on a full line of 1 Mbit/s.
- **Cause.** One try of 2 s decides, and it waits behind data that the reload has just queued again.
- **Tried, and reverted.** The statement was tried again for as long as the far end acknowledged frames. That held 12 runs of 12. But another model tester showed that on a line of 0.3 Mbit/s
  the far end then sent across the forbidden network for up to 25 s (WS-2). A needless reset is the lesser fault. Without the change it took 6.3 s in one run, where the manual has 5.
- **Next.** Statements must pass data in the sender, or the far end must get no credit until it has been told.
- **Tests,** both expected to fail: `test_reload_on_a_full_line_resets_nothing.py` and `test_untold_end_on_a_full_line_is_reset.py` in `tests/system/tunnel/`.
