# FO-42: A receiver's pause passed for the path's round trip

- **Found by** an independent model tester. 0.2 has it too.
- **Showed as** up to 22 of 30 messages that never arrived, when links lost everything for 0.6 s, 6 s after their receivers had been paused for 12 s.
  If the receiver had crashed instead, all 30 ended unknown, with no knock.
- **Cause.** Probes that had waited in the receiver's socket gave samples of 12 s, which were believed for twice as long. The ladder's rungs waited for that RTO, and it left no time for a knock.
- **Fix.** Late answers that come together, for packets that left over 60 ms apart, show a stall: no queue drains so fast. The peer's paths then go back to their earlier round trips,
  and such answers no longer count for the host's estimate.
- **Tried and failed.** Believing a sample for twice the delay that has lasted, and not for twice itself. Two pauses in a row then passed for a lasting delay.
- **Cost.** A lost receipt behind a queue looks the same, and sets the estimate back by half a second's growth.
- **Left.** It takes two such answers on one path. A message whose timeout ends before its path is probed again leaves only one.
- **Tests.** `a_receivers_pause_does_not_put_off_later_resends`, `a_receivers_pause_does_not_pass_for_a_path_too_long_to_knock_on`,
  `answers_that_have_waited_for_a_paused_receiver_do_not_make_a_message_too_late`.
