# TR-2: Revocations stopped at a parent whose replicas were dead

- **Found by** an independent model tester.
- **Showed as** a revoked host paying a grandchild of the core for as long as it was watched.
- **Cause.** Trust material moved only between neighbours, while routers forward without their replicas.
- **Fix.** Members and the cores that they report to make offers on that connection too, late enough that the links usually win.
- **Not chosen.** A digest in every report. Members that trust different domains never have equal ones.
- **Cost.** A digest per connection and round, and a short offer per TRC or decision. Cores of 0.2 ignore both.
- **Test.** `a_far_member_is_offered_a_ban_that_the_links_have_not_brought_it`, and `tests/system/revocation/test_passes_a_parent_without_replicas.py`.
