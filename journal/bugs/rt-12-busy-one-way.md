# RT-12: A link that was busy in one direction was not put in doubt in time

- **Found by** an independent model tester.
- **Showed as** a warning after 0.9 to 1.3 s, where 38 to 70 ms are promised.
- **Cause.** Only what a router sent made its keepalives quick, but its senders are warned by the silence of the far
  end.
- **Fix.** What it receives makes a link busy too.
- **Cost.** 50 keepalives a second against the flow of such a link. The far end must have this fix.
- **Test.** `the_sender_on_a_link_that_is_busy_one_way_is_warned_within_80_ms`.
