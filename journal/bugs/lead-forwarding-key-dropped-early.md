# A gateway stalled for 20 s when the old forwarding key was dropped just after a speaker's death (not repeated)

- **Found by** an independent model tester, as a lead: in 2 of 9 networks that had daemons of 0.2, in 1 of 2 with those alone, and in none of 16 without.
- **Tried.** Three more runs of that script with no daemon of 0.2. All 1,038 payments were acknowledged.
- **Not traced** in 0.2. The key was dropped 5 s after the rotation, where the manual says a day.
