# OP-17: Four faults of `export`, and of `doctor` on its result

- **Found by** an independent model tester.
- **Showed as** an unknown `keys/*.key` deleted, drafts of keys left by a killed export, a deleted `tessa.json` staying in
  force, and `doctor` faulting a router's folder that had once been a replica's.
- **Cause.** `export` went by a file's folder and last extension, and only ever added settings and chains.
- **Fix.** Any name with `.key` in it is a secret. It goes only if the source has it, or if it is one of the keys that
  `keys --replace` replaces. Settings that the source lacks are removed, and the chain goes with the signing key.
- **Tests.** `a_key_that_is_nowhere_else_stays_whatever_its_place_and_name` and
  `a_routers_folder_keeps_no_draft_chain_or_setting_of_an_earlier_export`.
