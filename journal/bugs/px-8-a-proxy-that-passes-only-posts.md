# PX-8: One 500 stopped all payments for 64 s, behind a proxy that passes only POSTs

- **Found by** a model tester, behind HAProxy.
- **Cause.** A probe's 503 was taken for proof of an outage before any healthy probe was known. That proxy answers every probe so.
- **Fix.** Until a healthy probe is known, messages must bear a probe out before the pauses are long: one gets the same 502, 503 or 504, or three of that member's have decided nothing. Otherwise the pauses begin at 1 s.
- **Tests.** `outcomes/test_proxy_that_passes_only_posts_holds_up_nobody.py`, and two in `http/outage.rs`.
- **Cost.** In a run's first outage, if messages get 500 and probes 503, each member loses three outcomes at short pauses, where one was lost in the first minute. Many members lose 62 an hour at most.
- **Left.** If that proxy's application is really down and messages get 503 too, payments resume only after the pause, once in a run.

| Option | Why not |
| --- | --- |
| Probe after the first decided message | Every healthy application would get a request that is no payment, and a first message that fails would still stop all |
| Short pauses until a healthy probe is known | A first outage behind a 502 would cost 62 outcomes an hour, and not 7 |
