# TR-31: A ban did not go from one parent to another that was cut off

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** a banned member's payments acknowledged for up to 25 s below a parent whose uplink was cut, although its child knew.
- **Cause.** A child offered no parent what another parent had, since all were taken to get it from the cores.
- **Fix.** That is now a spare way: a decision or TRC is offered after 750 ms to a parent that has not offered it by then. Whoever got one only
  from a child compares twice more, for the chains that follow.
- **Cost.** One short offer to a parent that is late. Two digests on each link up from a member that revokes a host.
- **Test.** `a_parent_that_has_not_offered_a_ban_is_offered_the_other_parents`.
