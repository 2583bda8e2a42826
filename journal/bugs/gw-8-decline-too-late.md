# GW-8: An application that was never reached gave 504

- **Found by** an independent model tester.
- **Showed as** "unknown" after 5 s when SYNs to the application were dropped, or the receiver's audit disk hung.
- **Cause.** The receiver waited until its limit, which is after the sender's deadline, so its decline came too late.
- **Fix.** The waits for a turn, for the disk and for a connection end at the permit's `answer_by`, as does the wait for an
  outcome's record. A connection gets half of what is left, so that the next instance has time. Whether the application saw
  anything is decided by the bytes written.
- **Test.** `an_application_whose_machine_is_silent_leaves_time_for_the_next_instance`.
