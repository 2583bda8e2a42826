# GW-39: One lost client made a planned stop take 30 s

- **Found by** an independent model tester, who tried the fix of GW-36.
- **Showed as** 30 s of refusals during a restart, when the machine of an idle client was off.
- **Cause.** The gateway waited for everything to be acknowledged, and the kernel counts the FIN.
- **Fix.** It waits only for replies, and not after three resends in vain. A client that has its replies may go on writing for 1 s.
- **Test.** `tests/system/gateway_load/test_lost_client_does_not_hold_up_a_restart.py`.
