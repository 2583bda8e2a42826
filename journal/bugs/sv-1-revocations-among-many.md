# SV-1, SV-2: A host without replicas never reached the end of a long list

- **Found by** a model tester, on b8d33ca1.
- **Showed as** a revoked host that was paid for all the 60 s that were watched, with 4,200 revocations, 4,200 BICs and a round trip of 100 ms (SV-1). And as 507 for every payment by name, with 4,200 BICs and 50 ms (SV-2).
- **Cause.** The host listed all ids of another member's replica from the start, at a packet a round trip. News and word on names came at the end. A replica that had given no word for 2.5 s was dropped, and the next began at zero.
- **Fix.** The host compares each list by the digests of spans, and then follows it by its places as before. Each round's page goes ahead of any backlog. Up to 64 questions are open, where it was 8.
  Word on names counts at once if the two tables say the same, whichever roots have signed them. For want of word, the newer of two replicas is dropped, so the other keeps its places.
- **Tests.** `ten_times_as_many_earlier_revocations_cost_a_host_only_a_few_more_questions` and `a_comparison_costs_what_differs_and_not_what_is_held`: one id among 100,000 is found in 3 round trips.
  With `--full`, `test_reaches_a_host_without_replicas_among_many` and `test_many_names_outlast_the_payers_replicas`.
- **Cost.** A replica that is asked keeps 32 bytes for each piece and entry, and sorts them again at most once a second. So does a host while it asks. A replica of 0.4 skips the span, and is listed as slowly as before.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| One digest of everything | Two members may trust different domains, and one new revocation would mean a whole listing |
| The newest first | A replica that has restarted has its pieces in the order of their ids. And each host would still list 1.6 MB for 100,000 revocations, once a minute |
| Several pages at once | 1,400 pages at 256 a second still take over 5 s |
| **Digests of spans, by domain and id** | Chosen. The replica still keeps nothing for a host |

[The first design](../news-from-other-members.md) says that digests do not work, because of those different domains. That holds only for a single digest.
