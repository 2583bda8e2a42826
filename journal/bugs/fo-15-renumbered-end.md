# FO-15: A running host took a link for down for good, once one end had had another number

- **Found by** an independent model tester.
- **Showed as** every payment ending `PathsDown` on a link that was up, until the host was restarted.
- **Cause.** The host kept one link for each end. A later link with the same end replaced it, and the first then missed
  that end's link states, "down" as well as "up".
- **Fix.** An end leads to all its links. A notice counts for the one on the path that it quotes.
- **Test.** `a_link_follows_its_link_states_although_its_far_end_once_had_another_number`.
