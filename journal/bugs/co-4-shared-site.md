# CO-4: Two neighbours that lose a shared site lose their working link too

- **Found by** a model tester.
- **Showed as** no path for new hosts, still 50 s after each had lost a router and two replicas.
- **Cause,** by reading. A report vouches for all of a member's links or for none. A lone replica may not list a silent router's links as down, so it sends none, and then neither end vouches for the link that works.
- **Fix.** Such a replica reports the links that it sees up, and cores pass that on. It counts only for those, so answers stay partial and no "no path" becomes final. Its token is in a new field, so earlier releases find the report undated and ignore it. Letting a lone replica list silent links would have two halves of a member sign in turns.
- **Test.** `tests/system/replicas/test_neighbours_outlast_the_loss_of_a_shared_site.py`.
- **Left.** Peering links still need a whole report from one end.
