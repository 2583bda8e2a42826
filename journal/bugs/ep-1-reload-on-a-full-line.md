# EP-1, WS-2: A reload on a full line reset a tunnel's connections, or bound its far end late

- **Found by** an independent model tester.
- **Showed as** "the far end cannot be told of the new policy", at one reload in three on a full line of 1 Mbit/s.
- **Cause.** One try of 2 s decides, and it waits behind data that the reload has just queued again.
- **Tried, and reverted.** The statement was tried again for as long as the far end acknowledged frames. That held 12 runs of 12. But another model tester showed that on a line of 0.3 Mbit/s
  the far end then sent across the forbidden network for up to 25 s (WS-2). A needless reset is the lesser fault. Without the change it took 6.3 s in one run, where the manual has 5.
- **Fix.** Statements, opens, credits and resets have `Priority::Control`: they pass the sender's backlog, and wait only for a limit's tokens. A frame or a statement is withdrawn once nobody waits for it,
  where a reset connection's data used to be resent for up to 40 s. [EP-4](ep-4-resends-filled-a-thin-line.md)'s fix takes away most of the loss that they met.
- **Left.** A policy whose text the line cannot carry in 2 s cannot be told, and its connections are reset, as the manual says.
- **Tests.** `a_message_that_leads_passes_a_full_lines_backlog`, and `test_reload_on_a_full_line_resets_nothing.py` and `test_untold_end_on_a_full_line_is_reset.py` in `tests/system/tunnel/`.
