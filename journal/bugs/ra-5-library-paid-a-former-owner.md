# RA-5: `tessa send` and the library paid a BIC's former owner

- **Found by** a model tester.
- **Showed as** a file that the former owner acknowledged 12 s after the move. Its receiver had been stopped until then.
- **Cause.** `Named::send_by` resolved once, and gave the last instance all its time. A gateway's plain message to 0.3 was never withdrawn either, nor was any offer whose name had only lapsed.
- **Fix.** `Resolver::astray` alone says when a message by name must be withdrawn, for the library and the gateway. One that has yet to leave needs fresh word that the name lists its instance. The library then resolves again.
- **Tests.** `tests/system/names/test_send_pays_no_former_owner.py`, and those of `endpoint/src/names.rs`.
- **Cost.** Nobody can be asked about a plain message, so one that has left gets a second to be acknowledged. If its application is slower than that as the BIC moves or lapses, it is now unknown. `NotSent` and `Unknown` each gain a variant.
- **Not chosen.** The draft dropped the send and called it unknown if a witness had seen a path. That races with the engine: see [VR-1](vr-1-withdrawn-offer-counted-as-lost.md).
