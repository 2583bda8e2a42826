# FO-32: A stall hid that a line had come back longer

- **Found by** an independent model tester, in the fix of [FO-27](fo-27-reroute-taken-for-a-queue.md).
- **Showed as** 45 to 70% of payments refused for good, when the receiver was paused for 3 s as its line came back 300 ms longer each way.
- **Cause.** A step that fell to under half of its first size was taken for a queue, and the first size was the stall's.
- **Fix.** A step is followed down, for as long as it is over 125 ms.
- **Test.** `a_stall_does_not_hide_that_a_line_has_come_back_longer`.
