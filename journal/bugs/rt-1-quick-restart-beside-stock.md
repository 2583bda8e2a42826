# RT-1: A quick restart beside a stock router left the link down for good

- **Found by** an independent model tester.
- **Showed as** a link still down 20 s after a restart of 1 s, with keepalives passing both ways.
- **Cause.** The stock router keeps our old discriminator for as long as it hears us, and we discarded its packets for
  that.
- **Fix.** A session that is not up takes a foreign discriminator as a second name. It keeps its own too, so that two of
  our routers cannot chase each other's.
- **Test.** `a_neighbour_that_keeps_calling_us_by_our_old_number_is_joined_after_a_restart`. Neither it nor the script
  runs the stock program; both follow its source.
