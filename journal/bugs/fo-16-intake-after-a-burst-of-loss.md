# FO-16: After 2 s of heavy loss, payments were refused for 6 s on a sound line

- **Found by** an independent model tester.
- **Showed as** about 250 refusals of a flow of 50 a second, after 80% loss had ended. The fix of FO-3 had caused it.
- **Cause.** The intake fell to its least rate, booked seconds for one packet, and then sent nothing whose answer could
  have raised it.
- **Fix.** Its debt is kept in bytes, so a higher rate counts at once. If the loss came with no queue, probes go while
  messages wait, and each answer doubles the rate, up to what got through before. Doubling without that ceiling was
  tried: four busy flows on a short queue then left 15% unknown.
- **Test.** `a_flow_is_back_at_its_rate_soon_after_heavy_loss_has_ended`.
