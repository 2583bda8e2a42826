# VH-1 to VH-8: What the fixes of the hand-over broke or missed

A model tester found these in half an hour, by reading those fixes. Six were regressions. The tests are in `tests/system/`.

| Id | Showed as | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| VH-8 | A torn answer given as whole, in 19 of 30 | The kernel tells of a reset once, and DR-4's fix had the write swallow it | The read returns it in place of the end | `test_answer_that_a_reset_cuts_short_is_unreadable.py` |
| VH-4 | Twelve slow payments had 38 of 40 others refused | Answers had to vouch for all overtaken requests, and only a rare probe got in | They need vouch only for the others, and probes start soon | `test_a_dozen_slow_payments_hold_up_no_others.py` |
| VH-6 | An application of 4 s never got more than ten | With 5 s left, what it showed allowed no growth | Two more than it has shown | `test_application_that_takes_4_s_shows_its_workers.py` |
| VH-1 | One lost query refused 40 of 40 | All shared a lookup that is repeated only after 5 s | Those that come 250 ms later share another | `test_one_lost_name_query_holds_up_no_other_payment.py` |
| VH-2 | A spare expired certificate stopped payments | The whole chain was judged | Only the first is | `test_spare_expired_certificate_stops_no_payment.py` |
| VH-3 | An expired authority's clients paid | The library checks no anchor's time | We do, but for roots | `test_clients_of_an_expired_authority_are_refused.py` |
| VH-7 | Refusals with a timeout of 1 s, on a busy machine | Not traced | None. It is part of the rule's cost, and the manual now advises 5 s at least | None |
| VH-5 | 88 of 100 unknown beside 50 quick queries a second, as on 4f7809c1 | Each quick answer still vouches for four slow requests | [Mended between members](vh-5-quick-answers-vouched-for-a-batch.md) | `test_quick_answers_vouch_for_no_slow_batch.py` |
