# FO-88: A host that stutters on a long path has payments refused

- **Found by** stopping a host for 0.4 s of every 0.7 s, at 2,000 payments a second and a round trip of 160 ms.
- **Showed as** 56 to 67% refused where the sender stutters, and 28 to 62% where the receiver does. None was lost or unknown. Release 0.3 refused none, and it did not show at 40 ms.
- **Cause.** A host that was only stopped now and then took its waits for overload.
- **Fix.** No payment is held while a host has time to spare (c88e11c7).
- **Test.** `tests/system/messages/test_stuttering_host_has_nothing_refused.py`, which failed before.
