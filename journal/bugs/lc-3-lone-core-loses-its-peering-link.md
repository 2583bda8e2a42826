# LC-3: A core without core links loses its peering link (open)

- **Found by** an independent model tester, from another's lead.
- **Shows as** `not_sent` both ways from 13.5 s after the cut, where segments live for 20 s.
- **Cause.** Not traced. It may be that of [LC-2](lc-2-flows-below-a-dead-link-expire.md). No fix has been tried.
- **Test.** `test_core_without_core_links_keeps_its_peering_link.py` expects the failure.
