# RT-28: Answers crossed a network that their restarted payer forbids

- **Found by** an independent model tester.
- **Showed as** 20 answers of 4,000 bytes on the forbidden carrier, 3 s after the new process had paid that receiver.
- **Cause.** An answer went if its own call's ticket named the policy that was held. Both were from before the restart. A short answer went back on the dead session's path.
- **Fix.** The answerer notes each ticket as it comes. One with another mark outdates all of that caller's that still wait, and their answers go only after a new exchange of policies. A session whose sender has a successor gets a reply only if it asks. All of this is at the answerer, so callers of the last release gain too.
- **A wrong guess.** The first fix read the session's `is_replaced`, which was brought up to date only for goodbyes and renewals. The test still saw the short answer cross.
- **Left.** By reading: until the new process has called, the answerer knows only the old policy. A gateway that has its log calls at once, to settle its open keys. A bare verdict still takes the dead session's path, and the answerer's statement of its policy any path that it allows itself.
- **Test.** `tests/system/policy/test_answers_follow_a_payer_that_changes_its_way.py`.
