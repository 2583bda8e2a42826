# MSG-26: A host whose clock kept stepping never heard its replicas

- **Found by** an independent model tester, who tried the fix of MSG-25.
- **Showed as** a revoked host's payments being taken while the clock jumped by 1.5 s every 0.3 s.
- **Cause.** That fix hung up on every replica at each step, and each hang-up began the 500 ms before the next call again.
- **Fix.** The host subscribes afresh for that reason once a second at most.
- **Tried.** Always waiting 1 s after a step failed MSG-25's test: the first lookup after the clock was right again was not answered.
- **Test.** `tests/system/revocation/test_reaches_a_host_whose_clock_keeps_stepping.py`.
