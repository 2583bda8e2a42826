# STO-81: Short pauses had fresh lookups answered from the cache

- **Found by** an independent model tester, in the fix of [STO-65 and STO-67](sto-65-67-busy-too-soon.md).
- **Showed as** `tessa paths --fresh` lacking a saved path, often at once, while every source was sound. It took replicas that paused for 80 ms once a second.
- **Causes.** A fresh question's retry accepts just the time since its first try, so what was read for that try was too old whenever the retry took longer on its way.
  The core said busy early again and again, until the asker's 0.7 s ran out. And those went on counting after the core's "busy, fetching", so the next questions were overdue on arrival.
- **Fix.** Every question that accepts an age under 0.3 s keeps the narrow margin. A source that says it is fetching starts the shared count anew.
- **Not chosen.** Slack in the retry's age, which would let a fresh lookup take what was read before it.
- **Cost.** On a starved machine, fresh questions can be replied to late, as before the wider margin.
- **Test.** `tests/system/lookups/test_fresh_lookup_bypasses_the_cache.py`. A test in the simulator passed without the fix, and was dropped.
- **Left.** The script fails in 3 runs of 16, on its first lookup, and is listed as expected to. After idling that takes 0.62 s even with no pause: two round trips, by reading one for reports and one for segments.
  One pause of 80 ms then takes it past 0.7 s, and the replica answers in part from its cache. `tessa paths` does not show that mark. Without the fix, 4 to 16 of the 32 lookups fail, most at once.

## The second fix

- **Fix.** A fresh lookup that is answered in part asks again for up to 2 s, accepting whatever was read since it began. What is still partial then is marked, in text and in JSON, as is any partial listing.
- **Wrong guess.** That it need ask again only if the answer is older than the lookup. Each asker cuts an answer's age down to what it asked for, so a cache two servers away does not show in it.
- **Not chosen.** The mark alone, with a script that accepts it. That would have passed without the first fix too.
- **Cost.** `--fresh` takes 2 s while a source is dead.
- **Tests.** `a_fresh_lookup_waits_a_little_for_more_than_a_cache_and_else_is_marked_partial`. The script is unchanged, and no longer expected to fail.
- **Measured.** The script held in 17 runs of 17 on a loaded machine.
