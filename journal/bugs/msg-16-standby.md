# MSG-16: A standby that took over a floating address got a second copy

- **Found by** an independent model tester.
- **Showed as** one POST, answered 200, that was saved on the active machine and on its standby.
- **Cause.** The time since an endpoint opened was taken as proof that nobody else had the address. The guard against
  that needed a receipt half a second later, and one that improved the clock bound.
- **Fix.** A host whose address is on no interface counts from the first packet that reaches it. The guard also fires if
  the old host answered any packet that left after the new one opened.
- **Not covered.** Two machines that both have the address on an interface, if the standby starts after the flow's last
  answer and under 3 s before the crash.
- **Test.** `a_standby_does_not_speak_for_a_time_in_which_the_active_host_answered`,
  `a_standby_does_not_speak_for_the_time_before_it_had_the_address`. Only the script shows that a real host notices the
  missing address.
