# FO-37: A line that came back longer and lossy stayed mostly refused

- **Found by** an independent model tester.
- **Showed as** 60 to 94% refused for as long as watched, on a longer line that lost 1 to 3%, while a new sender had none refused.
- **Cause.** A step was believed only after a second with no loss.
- **Fix.** Loss no longer counts there. A full queue is told by its draining once senders have backed off ([FO-34](fo-34-few-flows-behind-a-deep-queue.md)).
- **Left.** With 5% lost each way on a line that has grown by 400 ms, a quarter is still refused: the intake takes such loss behind a step for an overflow.
- **Test.** `a_line_that_comes_back_longer_and_lossy_is_not_taken_for_a_queue`: 223 of 1,000 were paid.
