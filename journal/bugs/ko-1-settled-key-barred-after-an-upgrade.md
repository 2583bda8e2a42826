# KO-1: A key that was open at the upgrade could never be paid after `settle … not_sent`

- **Found by** a model tester.
- **Showed as** `not_sent` for every later try, although both ends had upgraded.
- **Cause.** An earlier build's offer does not say whether rounds follow, so [the operator's void covers every try](or-1-operators-not-sent-and-an-earlier-payer.md). Nothing narrowed that later.
- **Fix.** A void carries the client's deadline too, and the receiver notes it.
- **Test.** `upgrades/test_key_from_the_last_release_can_be_tried_again_after_settle.py`, which failed before.
