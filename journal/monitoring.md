# Metrics by member, alerts and a dashboard

**Problem.** A clearing house could see that payments failed, but not with whom, nor for how long a key had been open.

- **New series, not new labels.** A `member` label on `tessa_messages_sent_total` would change what 0.3's documented queries return.
- **Open keys are counted as they open and end,** by member and second. A walk at each scrape was simpler, but would hold the sender's lock over up to a million keys, for `/health` too.
- **Age alone cannot raise the alert for sent keys,** since a stored message may rightly wait for days. The alert counts those past their deadline.
- **Members are capped at 4,096,** since a client can name any.
- **Help texts are one file,** `crates/ops/src/metrics.txt`, which is the reference too. A test holds it against the sources; it found two of 120 missing at once.
- **Each query of the dashboard must return data** from a real Prometheus that scrapes gateways, a router and replicas. Parsing alone passes a wrong name or label.
  The dashboard has not been opened in Grafana, and the unit has not run under systemd: a traced start, payment, reload and stop kept within its filter of system calls.
