# RC-1: A cut link was blamed on the policies

- **Found by** an independent model tester.
- **Showed as** 16 of 16 answers flagged `no_shared_path`, where the policies shared a path whose link was cut.
- **Cause.** The directory had one refusal for "no allowed way" and "no allowed way that is up".
- **Fix.** When the map shows no way, it is searched again with every link up. A way found then is `NoPaths::AllowedAreDown`, and the answer is `undelivered`. So it is where a way may lead through a member that is not on the map.
- **Cost.** A second search of the map for a route that has no way.
- **Test.** `tests/system/policy/test_cut_link_is_not_blamed_on_policies.py`.
