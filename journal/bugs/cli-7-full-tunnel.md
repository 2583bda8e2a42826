# CLI-7: Local connections past 1,024 were reset instead of waiting

- **Found by** an independent model tester.
- **Showed as** about 1,250 resets in 5,700 calls of 1,100 clients.
- **Cause.** The connecting end frees a place a round trip before the serving end does, and a full serving end answered
  an open with a reset.
- **Fix.** It declines the open, and the connecting end asks again while its client waits. A refusal is no sign of life,
  so an address that declines everything, such as a gateway's, still ends in a reset after 40 s.
- **Test.** `tests/system/tunnel/test_connections_past_the_limit_wait.py`.
