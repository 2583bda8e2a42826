# FO-54, FO-55: A pause between batches let a backlog loose on a queue again

- **Found by** two independent model testers of [FO-50](fo-50-a-batch-on-a-line-that-had-grown.md)'s fix, which had brought FO-44 back for such senders.
- **Showed as** 911 to 5,827 unknown of 28,000. Four hosts each paid 1,400 payments every 14 s over 2 Mbit/s, behind a queue of 2.5 s.
- **Cause.** A believed step was doubted for only 8 s after congestion, which a pause outlasts.
- **Fix.** Congestion is remembered as long as a loss, for 64 s. That is a longer memory and no better rule: three rules by evidence failed.

| The step is doubted | Unknown in 24 simulated runs |
| --- | --- |
| For 8 s after congestion | 92,518 |
| Until an answer comes 8 s after it | 78,818 |
| If congestion came from 8 s before the step on | 66,647 |
| Until answers come 8 s after both | 15,926 |
| **For 64 s after congestion** | 343 |
| Always, which is FO-50 | 374 |

- **Open.** Batches that are over a minute apart still reopen the window on such a queue. On a line that has really grown, a batch within a minute of congestion starts slowly, as in FO-50:
  3,392 of 4,000 were refused and 231 unknown, where the code before FO-44's fix paid all.
  A host's first batch is not guarded either. Of four hosts' first 7,200 payments, 3,400 to 4,800 ended unknown. FO-55's script held in seven runs of eight, and the other left 1,674,
  likely of one first batch. To doubt every new step would bring FO-50 back for a quiet host.
- **Test.** `a_pause_between_batches_lets_none_loose_on_a_queue`, in which 5,193 were unknown. Expected to fail:
  `a_pause_of_over_a_minute_lets_no_batch_loose_on_a_queue` (4,233 unknown) and `a_batch_leaves_at_once_on_a_line_that_has_grown_since_it_was_full` (4 s).
- **Since mended** by [limits](../limits.md): a growing delay is never taken for a step. The tests that were expected to fail now pass.
- **Since closed** by [one limit for each queue](../limits.md), which replaced the windows. The tests that were expected to fail now pass.
