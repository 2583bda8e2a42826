# GW-93: A slow application with many workers was refused most of a burst

- **Found by** two model testers, before any release had it.
- **Showed as** 127 of 200 payments "not sent" at 1 s each, which 0.3 had all delivered.
- **Cause.** The gateway gave an application only as many at once as its answers had proven, and slow answers prove little in a timeout.
- **Fix.** A slow application is [trusted until it shows a queue](../handing-over-in-time.md).
- **Test.** `tests/system/gateway_load/test_slow_application_with_many_workers_gets_all.py`; `a_slow_one_with_workers_to_spare_gets_all_from_the_start`.
