# KO-8: `name publish` took an address that no host can have

- **Found by** a model tester.
- **Showed as** exit 0 for `0.0.0.0`, port 0 or a multicast address, and then `not_sent` for every payment to the name.
- **Cause.** Only the address's member was checked.
- **Fix.** The command refuses port 0, and what a router would not deliver to. Lists that are signed already are read as before.
- **Test.** `only_a_bics_owner_is_found_under_it_and_two_owners_need_a_pin`.
