# TR-21: A revocation stops at a core whose replicas are all dead (open)

- **Found by** an independent model tester of the fix for [TR-2](tr-2-news-stopped-at-a-dead-parent.md). 0.2 does the same.
- **Shows as** revoked hosts paying on held paths, to and from a member none of whose cores has a running replica.
- **Cause.** Such a member has control paths only to its own cores.
- **Not fixed.** Dialling another core over cached core segments would not do: a member whose hosts only receive has none. Each
  member would have to keep a core segment to a further core at all times. That was not built.
- **Test.** `repro/run TR-21`, expected to fail.
