# AD-16, AD-15: A runbook left a stolen key unrevoked

- **Found by** an independent model tester.
- **Showed as** a stolen CA key that still certified after the runbook was begun again (AD-16), and a stolen next key that a second root could not revoke (AD-15).
- **Cause.** The runbook's first line overwrote its list from a folder that its later lines change. And a revocation holds the whole key, which only the member's CA can find from a digest before it is certified.
- **Fix.** The list is only added to, and has whole keys (`digests --whole`), which `revoke` takes unless they are known as another member's. The runbook for a member's own folder moves that to a new place each time.
- **Not chosen.** To write the list only if there is none: one left from an earlier theft would then hide the next.
- **Cost.** Beginning again can revoke one good signing key. A digest alone is still refused, visibly, by a root that has never seen the key.
- **Test.** `the_runbook_for_a_ca_ends_the_theft_if_it_is_begun_again`, `the_runbook_for_a_members_folder_ends_the_theft_if_it_is_begun_again` and `a_root_revokes_a_key_that_it_has_never_seen_but_not_in_anothers_name`.
- **The tester's scripts** do not hold as they stand. AD-15's lists digests, as the old runbook did, and holds with `--whole`. AD-16's reads the runbook from its old place, and holds with the new one. Our test of AD-16 cuts the runbook short in three places, not one. `test_second_root_ends_a_stolen_next_key.py` is AD-15's script with `--whole`, and also checks that the thief could pay before.
