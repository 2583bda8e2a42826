# STO-33: Two silent cores hid a member's third

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** "the path servers are busy" for as long as anybody asked, although the third core answered at once.
- **Cause.** A set's view was not made anew while a question was open, unless an answer was due. Whether one was due
  was judged by that view, which was still empty.
- **Fix.** A question to a core that is silent does not put the view off.
- **First attempt.** Any part that had come counted. Where two parted cores both answered just after 0.8 s, the first
  answer then lacked the second's segments, though marked partial.
- **Test.** `tests/system/lookups/test_two_silent_cores_do_not_hide_the_third.py`.
