# E8: The 5 s started again at a second failure

- **Found by** an independent model reader, as an exception in the manual.
- **Showed as** a router that called a link up until 2.85 s after its own direction was cut, if the far end froze, or the other
  direction failed, before the far end had given up. A server that missed the revocation then served the link for over 6 s.
- **Cause.** Any packet from the far end counted as proof of both directions.
- **Fix.** A router says at once when it has missed a keepalive, and what it sends meanwhile proves only its direction. That leaves
  up to 450 ms. So while a link's proof is over 975 ms old, the router has its report dated that much earlier.
- **Not chosen.** Calling such a link unknown, which on a starved machine leads to revocations. Shortening the life of all reports.
- **Left.** A stock router at the far end tells nothing and answers no poll, so nothing can show more than that it has yet to give up.
- **Cost.** A member's report is 450 ms older after two keepalives in a row were lost. A new BFD diagnostic, and a new entry
  in status reports; older releases skip both.
- **Test.** `a_second_failure_does_not_prolong_the_vouching_for_a_link_that_is_cut_one_way`, `one_lost_keepalive_makes_no_router_lag`.
