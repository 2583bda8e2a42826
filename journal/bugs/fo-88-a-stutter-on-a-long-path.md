# FO-88: A host that stutters on a long path has payments refused (open)

- **Found by** stopping a host for 0.4 s of every 0.7 s, at 2,000 payments a second and a round trip of 160 ms.
- **Showed as** 56 to 67% refused where the sender stutters, and 28 to 62% where the receiver does. None was lost or unknown. Release 0.3 refuses none, and nor does this one at 40 ms.
- **Cause** not traced. It is older than the lobby.
- **Test.** `repro/run FO-88`, expected to fail.
