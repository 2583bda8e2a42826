# OA-2: An offer that was still alive overtook the operator's `not_sent`

- **Found by** a model tester.
- **Showed as** `settle` exiting with 0, and a booking seconds later, in 3 of 3 runs at each end. The books were right when the operator looked.
- **Cause.** A ruling was taken once the gateway had stopped offering, or once its POST had ended. A hung receiver or an application behind a proxy may act until the offer's own time is up.
- **Fix.** Both ends know until when the last offer may be acted on, and refuse `not_sent` before that, with the seconds that are left. `resend --force` is the same word, and obeys the same rule. The command does not wait by itself, since what the operator saw before that time proves nothing.
- **Cost.** The operator waits for the try's timeout and 2 s, or 62 s for a stored message. After a start that time begins anew for a key whose record names an arbiter, since the wall clock is not trusted to tell how long ago its offer left.
- **Test.** `test_operators_not_sent_is_not_overtaken_by_a_live_offer`.

## What is left

`acknowledged` and `rejected` are taken at once, since they report something that has happened. An operator who rejects a payment of their own accord must keep the application from booking it.

## TB-2: offers that the log has lost

The first version counted only offers that the log knew of. A model tester then had a held message settled or forced just after a rollback, and booked by the original's offer, in 5 of 5 runs.
Now every key from before a start waits for a whole round's time if that start finds [records lost](rb-1-rolled-back-receiver.md), or cannot tell, as after a reboot or on another machine. It need not if the machine remembers that no key was open at the last commit.
The test is `test_operators_not_sent_waits_for_the_originals_offer`. An original that still runs is the operator's to stop.
