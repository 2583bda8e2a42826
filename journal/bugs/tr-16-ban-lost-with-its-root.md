# TR-16: A ban was lost with the root that signed it

- **Found by** an independent model tester.
- **Showed as** replicas with empty disks forgetting a ban, after a rollover that a member without a root had published.
- **Cause.** A replaced root's decision was refused from everywhere, the own folder included.
- **Fix.** The own folder, disk and siblings are believed. For everybody else, a CA lists such decisions in its roster.
  A forgery then needs the old root's key and a present CA's.
- **Not chosen.** Taking every restriction of any former root. Whoever stole it could then revoke keys, for good, at any later time.
- **Tests.** `only_a_later_decision_changes_one_in_any_order_of_events` fails without the roster; `what_a_replaced_root_signs_later_counts_nowhere`.
