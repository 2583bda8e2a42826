# STO-69: A route forgot a link that came back while its lookup was under way

- **Found by** an independent model tester, by reading. It was shown only in a test of the directory.
- **Showed as** a route with enough paths that did not use the repaired link until its next regular lookup, up to an hour later.
- **Cause.** The news was dropped while a lookup was open, although the answer may date from before it.
- **Fix.** The route remembers the news. If it then comes to rest on an answer that dead links have reduced, it looks again within 30 s.
- **Cost.** One more lookup in that case.
- **Test.** `a_link_that_returns_while_a_lookup_is_under_way_is_looked_for_again`, which failed without the fix.
