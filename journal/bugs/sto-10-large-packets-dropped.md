# STO-10: A link that dropped only large packets stalled lookups

- **Found by** an independent model tester.
- **Showed as** lookups of 7 to 16 s, although a second link was sound.
- **Cause.** Any authentic packet kept a route in favour, and a route that had been left was taken again after 10 s.
- **Fix.** The dialler also leaves a route on which data arrives that it cannot read for want of earlier data, and keeps
  off its links for 10 minutes. No probe precedes the return: if the fault lasts, one more answer is 0.6 s late.
- **Test.** `a_route_that_drops_only_large_packets_is_left_and_not_soon_taken_again`.
