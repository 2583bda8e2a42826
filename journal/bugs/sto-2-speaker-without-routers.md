# STO-2: A speaker that was cut off from its routers was never replaced

- **Found by** an independent model tester.
- **Showed as** busy lookups at a core, and expired segments at a leaf, while every /health said ok.
- **Cause.** Being able to speak meant only being caught up with a right clock. Only the speaker asked the routers, so
  nobody could tell that its siblings were better off.
- **Fix.** Once a replica misses a router, all ask, and their heartbeats say what they hear. One that hears of fewer
  links than an able sibling speaks only as a last resort, turns callers away and alarms. Standbys probe only the links
  that the speaker probes, so that a slow router gets no handshakes from them.
- **Cost.** A new field in heartbeats, which 0.2 skips. While a router is dead, every replica asks the routers.
- **Test.** `a_speaker_that_misses_routers_hands_over_to_a_sibling_that_hears_them`. Its case with a stock router failed
  at first: the siblings' silence was counted before their probes could be answered. They now get a second.
