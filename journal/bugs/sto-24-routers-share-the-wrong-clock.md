# STO-24: A member whose routers shared its wrong clock raised no alarm

- **Found by** an independent model tester.
- **Showed as** no lookup answered and every /health ok, with replicas and router 7 hours ahead.
- **Cause.** Its own router dropped the neighbours' calls as expired, so no other clock was read, and nothing alarmed on
  that.
- **Fix.** The speaker alarms while links are up, but no neighbour's clock has been read and no other member is
  connected.
- **Test.** `tests/system/health/test_wrong_clock_shared_with_the_router_raises_an_alarm.py`.
