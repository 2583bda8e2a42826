# KN-17: Damage to a log's version number stopped the replica

- **Found by** the project's own records.
- **Showed as** a refusal to start, which blamed a later release.
- **Cause.** Nothing covered the header, so any greater number was a later version.
- **Fix.** The header has a checksum, which later versions must keep. A wrong header is damage, and the frames behind
  it are still read. [STO-15](sto-15-damaged-length.md) has the cost.
- **Tests.** Those of STO-15. The tests of a later version now give it a header with a good checksum.
