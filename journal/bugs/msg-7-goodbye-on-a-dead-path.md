# MSG-7: The goodbye went only on a dead path

- **Found by** an independent model tester.
- **Showed as** five unknown messages, sent after a receiver had closed and exited, 2 s after a cut of the link that the
  flow last used.
- **Cause.** A session that had been quiet for up to 10 minutes was taken to be alive, and only an unconfirmed goodbye
  said otherwise.
- **Fix.** An answer gives a session a lease of 3 s. Without one, a probe of the message's size, the knock, goes first,
  and the message stays unsent until that is answered. A closing endpoint waits until each sender has said farewell or
  its lease has run out, so no goodbye has to arrive. Goodbyes on several ways back were considered, but they fail
  whenever those ways do.
- **Cost.** A round trip and two or three probes for the first message after 3 s of quiet. `close` takes up to 4.5 s if
  a recent sender has crashed or is cut off. A lease of 1 s for all was tried first: it broke the failover bound for
  sparse flows in two simulated runs. Three older tests assumed that a quiet flow sends at once, and now expect the
  knock.
- **Later** the knock was [made cheaper](fo-17-cost-of-knocks.md).
- **Test.** `a_planned_stop_just_after_a_cut_leaves_nothing_unknown`,
  `a_planned_stop_is_brief_if_the_senders_have_heard_of_it_or_gone`,
  `a_quiet_flow_leaves_a_cut_link_as_fast_as_a_busy_one`.
