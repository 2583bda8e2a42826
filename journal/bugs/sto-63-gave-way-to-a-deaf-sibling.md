# STO-63: A replica gave way to a sibling that heard no router

- **Found by** an independent model tester, in the fix of [STO-53](sto-53-speaker-that-limps.md).
- **Showed as** busy lookups below a core for as long as its first replica kept stalling, once the siblings had lost the router.
- **Cause.** Each of two rules counted only siblings that are able. The one that had given way was not, so the deaf ones were not outdone, and so stayed able.
- **Fix.** A replica gives way only while an able sibling hears of as many links as it does.
- **Left.** With one sibling dead as well, lookups are answered within 5 s, but can be marked partial for 6 s.
- **Test.** `a_replica_that_has_given_way_works_again_when_its_siblings_lose_the_routers`, which failed without the fix.
