# KN-6: The peak does not keep the promises (open)

- **Found by** the project's own records.
- **Showed as** up to 14,529 of 60 million messages refused, delays of up to 1,223 ms, and 5 breaks of `failover_1s`, in three runs of release 0.2
  at 2,000,000 messages a second on 128 machines ([the runs](../earlier-figures.md)).
- **Cause.** Not traced.
- **Fix.** None was tried at that size. What senders do past capacity was mended on one machine ([KN-4](kn-4-overload-ends-unknown.md)), and whether that helps the peak is not known.
- **Test.** The full form needs many machines, since one cannot offer that load. So it has no test in CI, and has not been run since 0.2.
  `known_issue_past_capacity_no_outcome_is_unknown` is expected to fail, but shows only that an overload still breaks a promise.
