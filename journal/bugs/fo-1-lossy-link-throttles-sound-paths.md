# FO-1: One lossy link shrank the whole host's window

- **Found by** an independent model tester.
- **Showed as** 5,842 of 6,012 messages refused on a sound path, while 24 other peers lay behind a link that lost 30%.
- **Cause.** Eight peers in trouble were taken for the host's own overload, and its window, with the restraint on
  searches that goes with it, bound every peer.
- **Fix.** Once that window has shrunk, it binds only peers that have lost a resend or met a severe queue themselves.
  Removing its reaction to loss altogether was tried: 40 quiet flows that overload every path then left 266 unknown.
- **Test.** `trouble_on_one_link_holds_back_no_flow_that_avoids_it`.
