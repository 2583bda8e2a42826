# VH-5: Quick answers vouched for a slow batch (open within one member)

- **Found by** a model tester.
- **Showed as** 88 of 100 payments `unknown`, at two workers of 1 s, beside another member's 50 queries a second.
- **Cause.** All answers were one body of evidence. Each query vouched for four payments, and by overtaking those that were open made them look slow by themselves.
- **Fix.** Each member has a pace of its own too, and with ten open requests, or most of those that are open, its next must fit both. One that waits for its own answers holds up no other.
- **Measured** in the simulator: none of the batch is unknown, and no query is refused. A first version asked the member's pace only from ten on. It topped the queue up to ten after each answer, and left 3 to 8 unknown.
- **A second cause.** Even with no queries, real processes left up to 12 unknown, and more on 8ea35f13. Ten requests that begin together race on their connections, and the losers looked overtaken.
  An answer now overtakes only those that began a tenth of its time before it, or 50 ms. Batches with any unknown fell from 24 of 58 to 4 of 56, on a busy machine whose load varied. The worst had 9, for a reason that was not traced.
  That is close to the system test's limit of 10, so only full runs play it.
- **Cost.** Each member shows the application's workers anew, so a first burst to a slow one starts with ten.
- **Tests.** `one_members_quick_answers_vouch_for_no_batch_of_another`, and `tests/system/gateway_load/test_quick_answers_vouch_for_no_slow_batch.py`.
- **Open.** If one member sends both, nothing has changed, and that file's second test is expected to fail. Until the first slow answer, this looks just like GW-98, where the slow ones need no worker and none may be refused.
- **Rejected, by argument only.** Letting a quick answer count for less leaves the overtaking. A pace for each type needs a queue for each type, or a slow one would hold up its member's others.
