# MSG-28: A planned stop behind a reported cut still left needless unknowns (partly fixed)

- **Found by** an independent model tester of [MSG-7](msg-7-goodbye-on-a-dead-path.md)'s fix.
- **Showed as** unknown outcomes 6 s after a receiver had closed: on round trips of 440 ms if it stopped with the cut or the sender was paused, and on those of 240 ms after a new policy.
- **Causes.** Nobody looked whether the knock that goes with a report had been answered. After a new policy, nobody watches the way that a goodbye would take.
- **Fix.** A message knocks, on any path, if its receiver has missed that knock. A new policy counts as such a report.
- **Cost.** If that knock alone was lost, the next message takes a round trip more, and a second fault at that moment can break its second.
- **Tests.** `a_message_waits_for_a_knock_if_the_one_that_went_with_the_report_was_not_answered`, `a_quiet_flow_on_a_long_path_knocks_after_a_new_policy`.
- **Later.** From 350 ms, a new policy still left the first message in doubt. [Goodbyes now follow it](msg-88-goodbyes-on-a-forbidden-path.md): `a_quiet_flow_on_a_very_long_path_gets_its_goodbye_after_a_new_policy`.
- **Last.** Peers past the budget of 360 probes got no knock at all: 30 of 390 in `a_message_waits_for_a_knock_if_none_could_go_with_the_report`. From 400 ms their next message now knocks.
  On shorter paths whose RTO is as long, the second still ranks higher, as in [FO-22](fo-22-knocks-took-the-second.md).
