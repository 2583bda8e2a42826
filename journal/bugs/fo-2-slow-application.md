# FO-2: A slow receiving application made every message end unknown

- **Found by** an independent model tester.
- **Showed as** 2,001 unknown of 2,001, at twice the rate that the application could take, though it acknowledged half.
- **Cause.** The queue was bounded only by bytes, so its head was always a message whose sender had just given up.
- **Fix.** The host's thread sends back what could no longer be answered in time, by how long answers have taken of
  late.
- **Not covered.** A `Driver` whose application takes no turns, and a process that is not run.
- **Test.** `a_stalled_receiver_is_not_handed_what_its_sender_gave_up_on`, which expected unknown for a message that
  nobody took.
