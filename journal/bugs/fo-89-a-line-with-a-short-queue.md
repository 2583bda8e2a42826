# FO-89: A line with a short queue leaves payments unknown (open)

- **Found by** 3,000 payments a second on an only line that falls to 5 Mbit/s, with a queue of 5 ms which nobody reports.
- **Showed as** 11,000 to 11,500 unknown of 48,000, in eight flows of eight. Release 0.3 left 560 to 2,400, and refused the others.
  With a queue of 20 ms at 1.9 times the line's rate, or of 30 ms at 19 times, the releases are alike.
- **Cause** not traced. Holding only bulk for loss was suspected, but the figures were the same before that change.
- **Test.** `repro/run FO-89`, expected to fail.
