# CLI-11: A new connection was reset during a short outage

- **Found by** an independent model tester.
- **Showed as** resets after 10 s, in an outage of 20 s that older connections outlasted.
- **Cause.** The open was sent once, for 10 s.
- **Fix.** It is sent again after "not sent", and under a new number after "unknown" (CLI-2), until the peer counts as
  gone. A peer that does not admit the member, or is not who it should be, still ends it at the first try.
- **Wrong at first.** "No such endpoint" ended it too, but that is also what a far end leaves behind at a planned stop. A
  second independent model tester pointed to it.
- **Cost.** A client of a tunnel whose far end is down, or whose policy leaves no path, waits 40 s for its reset.
- **Test.** `tests/system/tunnel/test_new_connection_outlasts_a_short_outage.py`, and `cli11b` beside it.
