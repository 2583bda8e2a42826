# STO-19: Registration backed off past a core's recovery

- **Found by** an independent model tester.
- **Showed as** no path to a member for 19 s after its core had a majority again.
- **Cause.** A request without an answer counted as a refusal, and doubled the pause up to 20 s.
- **Fix.** Such a request has waited 5 s already, so the next follows after 200 ms. It still counts towards the alarm.
- **Cost.** One request and handshake in 5 s for each member of a core without a majority.
- **Test.** `tests/system/replicas/test_members_register_as_soon_as_a_core_recovers.py`.
