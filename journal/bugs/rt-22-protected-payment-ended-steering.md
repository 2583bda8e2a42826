# RT-22: One protected payment ended the steering of all later ones

- **Found by** an independent model tester.
- **Showed as** 100 of 100 ordinary payments on forbidden carriers, 15 to 35 s after one protected payment.
- **Cause.** A peer that had ever had a protected message needed two sound shared paths, or gave them all up.
- **Fix.** One is enough. Only a protected message's own copy takes a path that is not shared.
- **Tests.** `tests/system/policy/test_protected_payment_ends_no_steering.py`, `only_the_copy_of_a_protected_message_leaves_the_one_preferred_path`.
  The first no longer waits for the payer's route to have every path. That wait only kept RT-21 out of it.
