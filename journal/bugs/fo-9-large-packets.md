# FO-9: A flow returned to a link that drops only large packets

- **Found by** an independent model tester.
- **Showed as** payments lost on that link again, 10 s after a stall of the receiver.
- **Cause.** While packets were shrunk, an answer to one counted for every size, and so cleared the link. They then grew
  again by the clock, untried.
- **Fix.** A packet speaks for its real size, and trials are not shrunk. Packets grow only once a probe of the lost size
  has passed on the current path; one goes every 10 s.
- **Test.** `shrunk_packets_do_not_clear_a_link_that_drops_large_ones` and
  `packets_grow_again_only_once_a_large_one_has_passed`.
