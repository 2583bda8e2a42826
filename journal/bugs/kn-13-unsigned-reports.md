# KN-13: Reports are unsigned, so one core can keep a dead link in answers (partly fixed)

- **Found by** the project's own records.
- **Showed as** a limit in the manual: 7 s at a member with a second core, 25 s a hop without one, or until expiry if
  neither end can sign.
- **Cause.** A server took one core's word for which link states are current, and heard from a second core only in its
  turn.
- **Fix.** While lookups wait, a member asks a second core too, every 1.5 s, and fetches any record that it names. A member
  below one core reaches the second along the ways that it has for trust news. The first lookup after a pause waits for it.
- **A link wholly below the liar** stayed in answers for the 85 s that an independent model tester watched, with a patched core, although a second core was asked.
  Both ends sent their records only to the liar. A member with one core now also hands its record to one that it reaches past that, which costs it a handshake.
  Test: `..._that_lies_wholly_below_it`, which failed without the fix.
- **A network with one core** has no second to ask. There every speaker compares its link states each second with the first two hubs, which are the same for all.
  That needs no new message, and no lookup waits for it. It costs each member two connections, and each of those hubs one for every member. Networks with more cores are untouched.
- **Left.** A core that lies, where no other core or hub answers: they are dead, or the liar drops what goes there or withholds the ways to them.
  To refuse lookups then would make every core's failure an outage. Signed reports would have every server with lookups check
  about 500 signatures a second among 420 members. A hash chain would be cheap, but like a signature it dates a report by the
  wall clock, and 2 s of skew do not fit into the 5 s beside 1.5 s of detection and the reports' way. Neither was built.
  Nor was the one way that a sole core could not defeat by withholding: every server asks the members on the segments that it serves. That takes a connection
  for each pair of members that pay each other. So this remainder is open, and not shown to be beyond repair.
- **Cost.** A sixth more questions for reports while lookups wait, and each replica dials a second core. The first lookup
  after 3 s without any takes up to 0.4 s longer.
- **Test.** `a_core_that_hides_a_link_state_keeps_no_dead_link_…`: `at_a_member_with_a_second_core` and `at_a_member_without_a_second_core`.
  Two earlier versions passed without the fix, since an honest core held the segments and left them out.
  `if_no_other_core_can_be_asked` was expected to fail until the hubs came, and `the_only_core_hides_no_dead_link_while_one_of_two_hubs_runs` is new with them.
- **Dead hubs.** Members kept to the same two hubs although both were dead. They now take the first two of 16 members that answer, which costs up to 14 handshakes each when a hub dies.
  `…_if_no_hub_can_be_asked_either` was the expected failure, and holds.
- **Still open.** A core that also drops what the link's ends tell others: `known_issue_the_only_core_hides_no_dead_link_although_it_drops_…`. No further witness helps against that, and only signed reports would.
  They could do without the wall clock, if each member signed a digest of the askers' tokens. But a server would have to refuse unsigned reports, which are all that an earlier build sends or relays.
