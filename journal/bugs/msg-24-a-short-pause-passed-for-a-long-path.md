# MSG-24: A short pause of the sender passed for a path too long to knock on

- **Found by** an independent model tester, in the fix of [MSG-22](msg-22-paused-sender-skipped-its-knock.md).
- **Showed as** an unknown outcome, 6 s after the receiver had crashed, if the sender had been paused for 1.5 s before that.
- **Cause.** The room for a knock was judged by the smoothed round trip, which keeps a stall until the next sample.
- **Fix.** It is taken to be no longer than the RTO, which forgets one.
- **Test.** `a_short_pause_of_the_sender_does_not_pass_for_a_path_too_long_to_knock_on`.
