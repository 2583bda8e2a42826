# TR-4: One domain's withdrawal of another blocked its news for third domains

- **Found by** an independent model tester.
- **Showed as** a revoked host of domain 1 paying domain 3, through domain 2, which had withdrawn 1.
- **Cause.** A replica relays only what it trusts itself.
- **Fix.** Each core keeps connections to two cores of each other domain and six of its own, over its core segments, and uses
  them as in [TR-2](tr-2-news-stopped-at-a-dead-parent.md). The foreign ones are the delegates that it asks for reports anyway.
- **Not chosen.** Relaying unverified pieces, which lets anybody fill every replica with junk.
- **Cost.** Those connections now stay open while there are no lookups.
- **Test.** `tests/system/revocation/test_passes_a_domain_that_has_withdrawn_its_author.py`.
