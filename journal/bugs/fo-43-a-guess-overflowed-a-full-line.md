# FO-43: A guess that a full line was a longer one left payments unknown

- **Found by** an independent model tester, in the first fix of [FO-39](fo-39-longer-line-under-a-busy-flow.md).
- **Showed as** 800 to 3,300 of 46,560 payments unknown, in waves, where none had been. Four hosts offered over three times what 2 Mbit/s carry, behind a queue of 2.5 s.
- **Cause.** A delay that had held a sender back for 5 s was tried as the line's own. Senders that began together tried together, and their windows grew freely for the second that it took to see the error.
  The developer's test had a line of 20 Mbit/s, where that does little harm.
- **Fix.** That rule is gone, so a part of FO-39 is open again. Refusals are better than unknown outcomes.
- **Tried and failed.** Taking the guess back at the first longer sample, and not reopening the window during it. Payments were still on the line for 1.1 to 1.3 s, where they are for 0.8 to 0.9 s with no guess.
- **Test.** `a_queue_that_holds_steady_is_not_taken_for_a_longer_line`.
