# OP-3: A restored root folder undid a ban at the next rollover

- **Found by** an independent model tester.
- **Showed as** a lifted ban from the backup beating the later ban, with no alarm.
- **Cause and fix.** As [TR-1](tr-1-offline-rollover-undid-decisions.md). Also, `export` no longer writes a decision over a later one.
- **Test.** `only_a_later_decision_changes_one_in_any_order_of_events`.
