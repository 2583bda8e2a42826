# WG-1, WG-4, WG-5: A held message was sent without proof that its receiver lacked it

- **Found by** a model tester of [`gateway resend`](restored-log-dropped-its-stored-messages.md), which had caused them.
- **Showed as** keys booked twice, or `not_sent` though booked: when the name did not resolve (WG-1), and when the receiver's log had been restored too (WG-5). An earlier build sent held messages at once (WG-4).
- **Cause.** "Every instance" meant those at hand, which leaves out any that only the name tells. A log vouched for a time before it began. Both had been left to a sentence of the manual. And a held record looked like an ordinary one to the earlier build.
- **Fix.** A message by name waits until that resolves and each listed instance has answered, and stays held if the BIC has moved. A log notes when it got its id, and does not vouch for a try that was opened before. A held record has a mark that earlier builds refuse.
- **Test.** `names/test_restored_log_asks_an_added_instance.py` and `gateway_log/test_restored_receiver_vouches_for_no_held_message.py`. WG-4 has none.
- **Cost.** Messages to a receiver that first started after they were stored must be named one by one.
- **Limits.** That compares two machines' clocks, so it misses a log that is replaced within their difference of the storing. A receiver on an earlier build always vouches.
- **WR-4.** A further model tester had an older standby take over the receiver's address. A log now vouches only for the time since it last changed its address. The test is `gateway_log/test_standby_at_a_lost_address_vouches_for_nothing.py`. Two logs that take turns at one address are still the operator's to know.
