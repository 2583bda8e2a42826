# AS-2: One bad `timeout` aborted the gateway

- **Found by** an independent model reviewer of what the code assumes of its libraries.
- **Showed as** SIGABRT after one POST with `timeout=18446744073709551615s1000ms`. The same text as a BFD interval
  aborted routers and replicas at SIGHUP.
- **Cause.** humantime 2.4.0 does not carry exactly 10^9 ns when it adds a term, and leaves that to `Duration::new`,
  which panics if the seconds overflow. There is no later release.
- **Fix.** `tessa_clock::parse_duration` serves queries, files and flags. It gives humantime one term at a time, which
  cannot reach that case, and refuses a sum over 500 years, so that adding one to an instant cannot panic either.
- **Test.** `a_sum_that_overflows_is_refused` panics if humantime gets the whole text. A property test holds the two
  parsers equal on ordinary input.
