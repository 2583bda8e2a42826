# OP-95: `doctor` found no fault for 5 s after a router had hung

- **Found by** an independent model tester.
- **Cause.** It sent the router a traceroute request, and took silence for no evidence. The replicas' word was older, and said that the router ran.
- **Fix.** Four unanswered requests outrank that word.
- **Cost.** Where a firewall keeps `doctor`'s machine from both a router's pages and its internal address, it still reports a fault. It says that the router does not answer from there, and how to tell the two apart.
- **Test.** `tests/system/health/test_doctor_finds_a_router_that_has_just_hung.py`, which failed before.
