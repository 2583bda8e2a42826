# GW-97, GW-98: The gateway misjudged its application's pace

- **Found by** an independent model tester, before any release had them.
- **Showed as** 88 of a batch of 100 unknown, at 2 workers of 1 s (GW-97), and as up to 77% refused where a tenth of the payments took three timeouts (GW-98).
- **Cause.** Only answers were evidence, and every open request counted as a queue.
- **Fix.** [The order of answers](../handing-over-in-time.md#what-is-in-the-queue-and-when-to-trust) says which requests stand in one, and a slow application is tried before it is trusted.
- **Second fix.** With a third slow, 87% were still refused. [What a request takes by itself](../handing-over-in-time.md#what-a-request-takes-by-itself) replaced the count of overtakers, and also shows the queue of an application that takes two fifths of the timeout.
- **Third fix.** The first test below still failed 2 runs of 24. The gateway now [counts answers, and trusts nothing](../handing-over-in-time.md#counting-answers-in-place-of-trust).
  `nor_one_that_takes_over_half_of_the_timeout` was an expected failure until then.
- **Test.** `tests/system/gateway_load/test_slow_application_is_not_handed_a_whole_batch.py` and `tests/system/gateway_load/test_slow_answers_have_no_quick_ones_refused.py`, `nor_does_a_first_batch_swamp_a_slow_one`, `a_tenth_that_takes_several_timeouts_has_no_other_refused`, `nor_has_a_third_that_takes_several_timeouts` and
  `nor_one_that_takes_two_fifths_of_the_timeout`, which failed before.
- **Can the first test fail?** It once had 9 unknown of the 10 allowed. On a machine with a load over 100, 12 runs had none. With each request held up at random before its worker, for up to 0.1 s, the worst of 12 had 6; for up to 0.3 s, 7.
  Requests that change places by over 50 ms look overtaken, which hides the queue, and the window of ten is filled again: 21 were handed over once, where 12 is usual. Nothing in the rule bounds that below the test's limit, so a machine that reorders so much can fail it. None of those 36 runs did. Not changed.
