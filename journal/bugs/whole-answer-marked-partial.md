# A whole answer was marked partial after an idle minute

- **Found by** the audit, once in 557 cases, 64 s after a replica's restart.
- **Showed** in the simulator for most wide lookups of a far member that followed a minute without any. That the audit's case was this one is likely, but not proven.
- **Cause.** The cached part was too old by then, and the reports and connections had lapsed too. A source had 0.7 s from the question's arrival, but was asked only once the reports had come, up to 0.4 s later.
- **Fix.** Its time runs from when it could be asked, as far as the question's deadline allows.
- **Cost.** Beside a dead source, such a question's partial answer comes up to 0.3 s later.
- **Left.** A bounded set's deadline has no time to spare, so a fresh lookup of a far member can still be marked partial after a pause. The mark only says that a source was late.
- **Test.** `a_wide_lookup_after_an_idle_minute_is_not_marked_partial`, which failed without the fix.
