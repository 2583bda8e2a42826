# TR-6: A trust reset revived a revoked key

- **Found by** an independent model tester.
- **Showed as** a stolen folder paying again after `publish --reset`.
- **Cause.** Pinning a new base forgot the domain with all its decisions, just before they would have been signed again.
- **Fix.** A reset drops TRCs, chains and rosters, and keeps decisions. Earlier bases' TRCs are kept to verify them. A running
  process refuses a folder that would take its own domain back to an earlier base.
- **Test.** `only_a_later_decision_changes_one_in_any_order_of_events` fails if a reset forgets.
