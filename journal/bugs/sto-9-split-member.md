# STO-9: A member whose replicas were split fought itself over link states

- **Found by** an independent model tester.
- **Showed as** 13 link states a second, without end, from two sites that had lost each other.
- **Cause.** Each side had a speaker, which listed the other side's link as down and its own as up.
- **Fix.** A replica without a majority adds only what its own routers report, and takes a link back only once after it
  has seen it down itself. Forbidding it to sign at all was the other choice, but then a lone survivor's only link would
  stay revoked after one flap.
- **Cost.** The majority still lists the link of a router that it cannot reach, though the other site could use it.
- **Test.** `the_two_halves_of_a_member_do_not_take_turns_signing`.
  `a_lone_survivor_still_signs_what_its_routers_report` guards the other side.
