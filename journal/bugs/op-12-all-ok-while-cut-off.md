# OP-12: Every /health and doctor said ok while a member could pay nobody

- **Found by** an independent model tester.
- **Showed as** (a) no alarm after the link above its only parent was cut; (b) none after a router missed a new
  forwarding key.
- **Cause.** (a) Nothing alarmed on having no usable segment. (b) Nothing compared the replicas' key with the routers'.
- **Fix.** (a) A member with parents alarms while no trusted, live segment leads to a core. The speaker also alarms
  while it holds back a link that is up. (b) Routers and replicas show fingerprints of their keys in /status, and doctor
  compares them. /health does not show (b): a router's reports have no room for it that 0.2 would skip.
- **Test.** `a_member_that_is_cut_off_further_up_raises_an_alarm`, and `tests/system/health/test_wrong_forwarding_key_raises_an_alarm.py`.
