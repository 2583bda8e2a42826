# FO-20: On a line that had become longer, refusals outlasted a burst of loss by 8 s

- **Found by** an independent model tester.
- **Showed as** about 1,500 payments refused on a sound line, after 7 s of 75% loss. The fix of FO-3 had caused it.
- **Cause.** The 80 ms that the line had grown by passed for a queue. Behind a queue the intake sent no probes, and only time raised it.
- **Fix.** It probes there too, from a second after the last loss, and 16 answers in a row let it return to what worked before.
- **Test.** `a_flow_is_back_soon_after_heavy_loss_on_a_line_that_has_become_longer`.
