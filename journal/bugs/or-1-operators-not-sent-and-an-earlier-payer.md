# OR-1: An earlier build's stored message was paid after the operator's `not_sent`

- **Found by** an independent model tester.
- **Showed as** a second POST, seconds after `gateway settle … not_sent` at an upgraded receiver, from a payer on 4f7809c1.
- **Cause.** That build's offer does not name the client's deadline, and the receiver took the round's for it. So the ruling voided one round.
- **Fix.** An offer that names none may be followed by any, so the ruling voids the key.
- **Not chosen.** Telling rounds from new tries. That build gives each round a new opening time.
- **Cost.** Such a payer needs a new key after the receiver's operator has said `not_sent`.
- **Test.** `tests/system/upgrades/test_operators_not_sent_binds_a_payer_on_the_last_release.py`, and the earlier form in `wire.rs`.
- **Later.** The same goes for a key that the receiver took before its own upgrade.
