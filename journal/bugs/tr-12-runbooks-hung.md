# TR-12: Stolen-key runbooks hung as they stood

- **Found by** an independent model tester.
- **Showed as** a loop without end in the runbook for a router's folder, and a member that stayed cut off if the stolen
  replica had held the next key too.
- **Cause.** The router's runbook was "steps 1 and 3" of the replica's, whose loop waits for a signing key to go that
  nothing replaces. The replica's waited for paths before it reloaded the key that they needed. No test ran either form.
- **Fix.** A router has a runbook of its own. The others reload the replica before they wait for paths.
- **Test.** `a_stolen_router_folder_does_not_survive_its_runbook`, `the_runbooks_end_if_the_next_key_was_stolen_too` and
  `the_runbook_ends_if_the_keys_are_revoked_first` run the page's commands.
