# DV-3: pacing refused a steady load beside idle workers

- **Found by** CI, which failed `test_application_that_takes_4_s_shows_its_workers`, and traced in a model's review. An application with workers to spare that took 4.5 s of 5 had a third of its payments refused for good.
- **Cause.** The limit on open requests was a count of recent answers, which leaves out the oldest tenth of a round so that no worker counts twice. It was then scaled by the time that the oldest waiting payment had left.
  With little to spare the product is under 1, so the limit shrank although no queue had formed. It also grew by only two a round.
- **The invariant.** Only a sign of a queue lowers the limit. Each answer now notes how many requests were cleared while it was open, and as many may be open again. That replaces a special case for the last answer.
  The limit grows by half a first window a round. Two rounds pass before a queue shows, so at most a first window is at risk, as at a start.
- **Options,** with [these switches](../patches/pacing-switches.patch). The real runs are of 10 a second at 4.5 s, twice each, and give how many of the last 100 were acknowledged.

  | Growth | Rule | Trials of `load.rs` | Real | With 50 ms syncs |
  | --- | --- | --- | --- | --- |
  | 2 | As before | Up to 49 of 200 refused | | |
  | 2 | New | Up to 33 of 200 refused | | |
  | 5 | As before | Pass | 100, 100 | 96, 97 |
  | 5 | New, and scaled up by the time left | A first batch leaves 10 unknown, of 5 allowed | | |
  | **5** | **New** | **Pass** | **100, 100** | **100, 100** |

  On four fresh seeds of the other 26 trials, the old rule and the chosen one each missed 2 of 104. The old one's misses were one late payment each. The new one's left 1 and 7 of about 2,000 unknown under overload.
- **Wrong guess.** That growth alone would leave a ceiling of 50 open requests, and so fail at 25 a second. In the trials it did not. Only real processes with slow syncs told the two apart.
- **A regression, which a model tester found (TA-4).** An overloaded application with uneven times had 8.6% unknown, from 4.1%. Such times hide a queue, and what it had cleared too late was handed to it again.
  So an answer that comes too late now brings back the former rule, for ten of its times. Unknown payments in six seeds each, with [these switches](../patches/pacing-after-a-late-answer.patch):

  | After a late answer | 16 uneven workers, of 14,400 | 12 workers of 4.5 s, of 4,800 |
  | --- | --- | --- |
  | The former rule throughout | 431 | 52 |
  | Nothing changes | 1,190 | 313 |
  | Growth is 2 | 1,139 | 313 |
  | What was cleared does not count | 521 | 57 |
  | **Both** | **429** | **57** |

- **Cost.** Until its first late answer, an overloaded application can be handed five too many a round, where it was two.
- **Tests.** `idle_workers_get_a_steady_load_however_much_of_the_timeout_they_take` and `test_idle_workers_get_a_steady_load.py`; `an_overloaded_application_that_answers_late_is_not_handed_as_many_again` and, with `--full`, `test_uneven_overloaded_application_leaves_few_unknown.py`.
