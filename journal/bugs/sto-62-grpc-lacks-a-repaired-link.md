# STO-62: After a link's repair, a gRPC answer lacked its segments and was not marked partial

- **Found by** an independent model tester, with the stock daemon.
- **Showed as** a set without the repaired link, up to a minute after its return. The daemon kept it, and had only dead paths after the next cut. 0.2 did the same.
- **Cause.** A cached set that a dead link had reduced was read again only for an asker that named an age. Hosts see the gap and ask again; gRPC has no way to show it.
- **Fix.** The rule goes by the age that the asker gets, which for all segments is a minute.
- **Cost.** The first such question after any change of a link waits for a core, if its set is reduced.
- **Test.** `tests/system/lookups/test_grpc_answer_has_a_repaired_link.py`.
