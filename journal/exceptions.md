# Where the manual promised less than the brief

An independent model reader listed 23 such places in the manual of 0.2. Each was removed, is a known issue in the README, or is inherent.

| | The exception | Now |
| --- | --- | --- |
| E1, E9 | No bound under partial loss or several faults | Known issue (KN-1, KN-8, KN-9). A loss that nobody has seen yet is inherent |
| E2 | Spent budgets and false timeouts delay failover | Mended in part (FO-4, FO-7, FO-11, KN-10). A swamped host still fails over late: known issue (KN-4) |
| E3 | New keys cost seconds and refusals | Known issue (KN-2) |
| E4 | Time limits need processor time to spare | Busy and "not sent" are no longer excused. Where they fail is a known issue (KN-4) |
| E5 | 2,000,000 a second | Known issue (KN-6) |
| E6 | Paths outlive their trust | Removed for bans, revocations and withdrawals. Known issue for a replaced root (KN-11, KN-3) |
| E7 | A core can keep a dead link in answers | Removed wherever a second core answers. Known issue otherwise (KN-13) |
| E8 | The 5 s start again at a second failure | Removed between Tessa routers ([E8](bugs/e8-second-failure.md)). Inherent beside a stock router, which answers no poll and tells of no missed keepalive |
| E10 | Flows can be short of paths | Known issue (KN-7) |
| E11, E13 | The lab judges less than is promised | Mended (FO-10, FO-19, KN-20, which lists the excuses that remain). A registrant's withdrawal still counts as a revocation, since otherwise no quota could hold |
| E12 | 50,000 checks a second were measured on 0.1, on fast cores | Measured again: 31,000 to 34,000 segments a second on 6 cores of an older processor, so still missed there |
| E14 | A restarted replica trusts its seal | By design. It takes the member's key and disk, and hosts verify for themselves |
| E15 | Slow links are not left, and hostile ones not revoked | By design, in the README. Only a link's owners can sign it down |
| E16 | One core can make "no path" final | Removed |
| E17 | Stock clients get less | By design, in the README. Their dead peering links are a known issue (STO-13) |
| E18 to E23 | Honest routers and voters, disks that sync, clocks, room on the spare, floods below the server, order | Inherent: no program on the path or at its ends can check these |
