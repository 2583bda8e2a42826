# MSG-16: A standby that took over a floating address got a second copy

- **Found by** an independent model tester.
- **Showed as** one POST, answered 200, that was saved on the active machine and on its standby.
- **Cause.** The time since an endpoint opened was taken as proof that nobody else had the address. The guard against
  that needed a receipt half a second later, and one that improved the clock bound.
- **Fix.** A host whose address is on no interface counts from the first packet that reaches it. The guard also fires if
  the old host answered any packet that left after the new one opened.
  That left two machines that both have the address on an interface. So a welcome also names its kernel and network
  namespace, and a successor speaks only for a predecessor of the same name, whose address it could not have bound meanwhile.
- **Cost.** After a crash, messages that leave before the sender has heard of a successor on another machine, or in a new
  container, are unknown though they might have been delivered. The name is a flag and half of a field that was random, so
  release 0.2 skips it; with that release at either end, or with no `/proc`, only the first two guards apply.
- **Test.** `a_standby_does_not_speak_for_a_time_in_which_the_active_host_answered`,
  `a_standby_does_not_speak_for_the_time_before_it_had_the_address`. The scripts msg16a and msg16b show
  that a real host notices the missing address, and names its machine.
  `known_issue_a_standby_on_another_machine_gets_what_left_after_it_opened` shows the cost, and is expected to fail.
