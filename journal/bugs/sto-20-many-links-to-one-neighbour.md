# STO-20: Connections over many links to one neighbour displaced each other

- **Found by** an independent model tester.
- **Showed as** 340 handshakes a second, without end, with 36 links between two members.
- **Cause.** A speaker dials each link, and the far end seated 32 connections of a member.
- **Fix.** The limit counts by member and by the link that a one-hop call came over, which our own router names.
  Whoever exceeds it loses a seat of its own.
- **Cost.** A neighbour can hold 32 more seats for each link that we have given it.
- **Test.** `tests/system/replicas/test_many_links_to_one_neighbour_keep_their_connections.py`.
