# RT-28: Answers crossed a network that their restarted payer forbids

- **Found by** an independent model tester.
- **Showed as** 20 answers of 4,000 bytes on the forbidden carrier, 3 s after the new process had paid that receiver.
- **Cause.** An answer went if its own call's ticket named the policy that was held. Both were from before the restart. A short answer went back on the dead session's path.
- **Fix.** The answerer notes each ticket as it comes. One with another mark outdates all of that caller's that still wait, and their answers go only after a new exchange of policies. A session whose sender has a successor gets a reply only if it asks. All of this is at the answerer, so callers of the last release gain too.
- **A wrong guess.** The first fix read the session's `is_replaced`, which was brought up to date only for goodbyes and renewals. The test still saw the short answer cross.
- **Second fix.** Until the new process called, the answerer still went by the old policy. Now a ticket vouches only while its caller keeps asking, as one that waits does within every second. After that
  a reply waits to be asked for, and a long answer for a new exchange of policies. So does an answer whose session has ended under it.
- **Cost.** A caller that was paused or cut off gets its reply a round trip later. If the answerer stops before that, and over 4.5 s after the caller's last packet, the outcome is unknown.
- **Left.** A successor that runs within 1 s of the kill and has not called. No answerer can know of a policy at the instant that it begins. A bare verdict still takes the dead session's path, and the answerer's statement any path that it allows itself.
- **Test.** `tests/system/policy/test_answers_follow_a_payer_that_changes_its_way.py`.
