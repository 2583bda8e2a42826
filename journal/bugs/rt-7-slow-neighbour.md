# RT-7: Beside a neighbour with slow BFD, a dead link stayed up

- **Found by** an independent model tester.
- **Showed as** a link vouched for 15 s after a cut while it joined, and 11 to 13 s after a cut of our direction alone.
- **Cause.** Our own detection time applied only once both ends were up. And the packets of a neighbour that answers no
  poll counted as proof of both directions, however long it would take to miss us.
- **Fix.** Polling begins when our end is up. Such a neighbour is given a multiplier by which it misses us in our own
  time, with keepalives often enough for it. If it asks for an interval beyond that time, the link stays down with the
  alarm.
- **Cost.** A stock neighbour with `required_min_rx_interval` of 1,425 ms or more loses its link until it shortens that.
  It still tells us of a one-way cut only with its next keepalive.
- **Test.** `a_link_that_is_cut_while_a_slow_neighbour_joins_goes_down_in_our_time` and
  `a_neighbour_that_asks_for_few_keepalives_hides_no_cut_of_our_direction`.
