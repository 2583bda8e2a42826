# FO-2: A slow receiving application made every message end unknown

- **Found by** an independent model tester.
- **Showed as** 2,001 unknown of 2,001, at twice the rate that the application could take, though it acknowledged half.
- **Cause.** The queue was bounded only by bytes, so its head was always a message whose sender had just given up.
- **Fix.** The host's thread sends back what could no longer be answered in time, by how long answers have taken of
  late.
- **Later.** A `Driver` had the same standing queue among its events. Each turn now sends back what has waited there for half of its time, and [so does `next_event`](fo-40-slow-loop.md).
- **Not covered.** An application that takes no turns, and a process that is not run. No code runs then that could tell the sender anything.
- **Test.** `a_stalled_receiver_is_not_handed_what_its_sender_gave_up_on`, which expected unknown for a message that
  nobody took. `what_an_application_with_its_own_loop_cannot_take_in_time_is_not_sent`.
