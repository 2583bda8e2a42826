# STO-33: Two silent cores hid a member's third

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** "the path servers are busy" for as long as anybody asked, although the third core answered at once.
- **Cause.** A set's view was not made anew while a question was open, unless an answer was due. Whether one was due
  was judged by that view, which was still empty.
- **Fix.** A part that has come since the view was made counts too.
- **Test.** `repro/run STO-33`.
