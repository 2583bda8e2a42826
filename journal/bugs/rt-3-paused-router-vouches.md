# RT-3: A paused router with several threads vouched for a dead link

- **Found by** an independent model tester.
- **Showed as** "up" in answer to replicas for 0.3 s after a pause of 6 s, so that a link already signed down was signed
  up again and offered in lookups.
- **Cause.** Reports were written from a stored verdict, which only the link's own thread refreshed, and that thread
  slept on after the pause.
- **Fix.** Whether a link is overdue follows from the clock and its last proof alone, so any thread works it out for all
  links before it reports, sends a keepalive or serves a page. The clock is read after the question, and questions are
  answered after judging.
- **Test.** `a_thread_that_does_not_listen_to_a_link_vouches_for_it_only_while_it_is_proven`.
