# RT-1: A quick restart beside a stock router left the link down for good

- **Found by** an independent model tester.
- **Showed as** a link still down 20 s after a restart of 1 s, with keepalives passing both ways.
- **Cause.** The stock router keeps our old discriminator for as long as it hears us, and we discarded its packets for
  that.
- **Fix.** A session that is not up takes a foreign discriminator as a second name. It keeps its own too, so that two of
  our routers cannot chase each other's.
- **Test.** `a_neighbour_that_keeps_calling_us_by_our_old_number_is_joined_after_a_restart`.
  `a_link_to_the_stock_router_returns_however_long_ours_takes_to_restart` runs the stock program itself. With scionproto/scion
  ce575dc80 it passes, and it fails on release 0.2. The other five tests that need that program passed with it too.
