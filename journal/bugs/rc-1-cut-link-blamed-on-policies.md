# RC-1: A cut link was blamed on the policies

- **Found by** an independent model tester.
- **Showed as** 16 of 16 answers flagged `no_shared_path`, where the policies shared a path whose link was cut.
- **Cause.** The directory had one refusal for "no allowed way" and "no allowed way that is up". The courier also took two refusals that are not final for that.
- **Fix.** When the map shows no way, it is searched again with every link up. A way found then is `NoPaths::AllowedAreDown`. Only a final refusal by policy is `no_shared_path`, and the rest is `undelivered`.
- **Cost.** A second search of the map for a route that has no way.
- **Test.** `tests/system/policy/test_cut_link_is_not_blamed_on_policies.py`.
