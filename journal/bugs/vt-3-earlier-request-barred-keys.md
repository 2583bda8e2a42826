# VT-3, VT-6: Faults in the fixes for AD-4 and UP-6

- **Found by** an independent model tester of the fixes for AD-4, AD-5 and UP-6.
- **Showed as** further keys barred for good by approving an earlier request (VT-3), and the forwarding key in use dropped by a repeated replacement in an upgraded folder (VT-6).
- **Cause.** Every enrolled key that a request lacked counted as left behind. And a folder that only the last release had exported had no note of what it had handed out.
- **Fix.** Keys are left behind only with the one in use, and without `--replace` none is taken away. Such a folder gets its note before its first act.
- **Cost.** None.
- **Test.** `test_earlier_request_costs_a_member_no_further_keys.py` and `test_repeated_replacement_keeps_an_upgraded_members_forwarding_key.py`.
