# RC-3: An offer went on to a BIC's former owner

- **Found by** a model tester.
- **Showed as** a payment to that member 20 s after the payer knew of the move.
- **Cause.** The transport resent an offer under way until its deadline.
- **Fix.** An offer knows its name, and is withdrawn once that is known to lead elsewhere. If it had left, the try is voided at the former owner. [RA-5](ra-5-library-paid-a-former-owner.md) has the rest.
- **Test.** `tests/system/names/test_move_withdraws_the_offer_under_way.py`.
- **Cost ([VR-1](vr-1-withdrawn-offer-counted-as-lost.md), since mended).** A model tester moved a BIC away from a dead member: 20 payments that had never left were `unknown`, where they had been `not_sent`. A withdrawal should report whether any packet left. The fix stays, since paying the wrong bank is worse.
