# FO-29: On a full line some senders got next to nothing

- **Found by** an independent model tester.
- **Showed as** 0 to 2 payments in 20 s for the worst of 20 senders, and 150 or more for the best. The fix of [FO-3](fo-3-full-line.md) had caused it.
- **Causes.**
  - An intake rose and fell only by factors, so shares never converged.
  - At the lowest rates every payment was refused as too slow, so nothing got through that could have raised them.
  - Some senders took the full queue for a longer way, and then held back only at 55% loss.
  - A round left out the losses of packets from before it. A busy sender's rounds were shorter than the queue, so it saw none.
- **Fix.** Each fall leaves every peer the same amount besides. A peer that has sent nothing for 3 s may send a payment.
  Heavy loss counts as an overflow also behind a delay that passed for the way's. Answers and losses count alike, from the last fall on.
- **Tried and failed.** A fixed amount, or a payment whenever its turn comes: 96 flows with three paths then left 6 to 9% unknown for good.
- **Later.** With a queue of 1 s, 3% of what was offered ended unknown. A peer whose intake is limited now keeps as little as one packet in a deep queue, which makes that about 1%.
- **Left.** Shares are far from equal. Over eight seeds the worst has a fifth to a third of the mean, at times a tenth, and the best twice.
  Additive growth, a gentler fall and remembering the queue from round to round each moved that by less than the seeds do, and were not kept.
- **Test.** `every_sender_has_a_share_of_a_full_line`.
  `known_issue_no_sender_has_half_of_anothers_share_of_a_full_line` is expected to fail.
