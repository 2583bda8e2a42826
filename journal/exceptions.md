# Where the manual promised less than the brief

An independent model reader listed 23 such places in the manual of 0.2. Each was removed, is a known issue in the README, or is inherent.

| | The exception | Now |
| --- | --- | --- |
| E1, E9 | No bound under partial loss or several faults | Known issue (KN-1, KN-8, KN-9). A loss that nobody has seen yet is inherent. That a flapping link is no spare is a limit by design: each flap would go to every member |
| E2 | Spent budgets and false timeouts delay failover | Mended in part (FO-4, FO-7, FO-11, KN-10). What is left is a known issue: a swamped host fails over late (KN-4), and a search takes longer after false timeouts or for over 20 peers (KN-1) |
| E3 | New keys cost seconds and refusals | Known issue (KN-2) |
| E4 | Time limits need processor time to spare | Busy and "not sent" are no longer excused. Where they fail is a known issue (KN-4) |
| E5 | 2,000,000 a second | Known issue (KN-6) |
| E6 | Paths outlive their trust | Removed for bans, revocations and withdrawals that have arrived. Known issues: where they are late or lost (TR-29, TR-42, TR-49, OP-49), and a replaced root (KN-11, KN-3) |
| E7 | A core can keep a dead link in answers | Removed wherever a second core answers. Known issue otherwise (KN-13) |
| E8 | The 5 s start again at a second failure | Removed between Tessa routers ([E8](bugs/e8-second-failure.md)). Inherent beside a stock router, which answers no poll and tells of no missed keepalive |
| E10 | Flows can be short of paths | Known issue (KN-7) |
| E11, E13 | The lab judges less than is promised | Mended (FO-10, FO-19, KN-20, which lists the excuses that remain). A registrant's withdrawal still counts as a revocation, since otherwise no quota could hold: a limit by design |
| E12 | 50,000 checks a second were measured on 0.1, on fast cores | Measured again: 31,000 to 34,000 segments a second on 6 cores of an older processor, so a known issue there. Floods on `transit.topo` are still unmeasured |
| E14 | A restarted replica trusts its seal | Breaks no promise of the brief. Who has a replica's key and disk can make it lie in any case, and hosts verify for themselves |
| E15 | Slow links are not left, and hostile ones not revoked | By design, in the README. Only a link's owners can sign it down |
| E16 | One core can make "no path" final | Removed where a second core has the segments. Where one core alone has them, nobody can tell that it withholds them, and the brief lets servers give fewer. No refusal is final while a beacon is travelling or stuck ([KN-12](bugs/kn-12-final-and-false.md)). A way that no member keeps is [signed on request](ways-on-request.md) (STO-79) |
| E17 | Stock clients get less | By design, in the README. Their dead peering links are mended ([STO-13](bugs/sto-13-dead-peering-link.md)), at the price of fewer paths while a signer is away (STO-78) |
| E18 | A member can copy or tunnel packets | Inherent, and in the README's limits: a packet does not show where else its bytes have been. The 48 bits are SCION's format |
| E19 | Disks sync, and a majority stays | Inherent: the brief defines "saved" by a majority, and no program can see past a disk's word |
| E20 | Nobody acts on a TRC before it comes; voters, CAs and clocks are right | Inherent: a root of trust has nothing to be checked against, and expiry needs a clock. Where a TRC comes later than it could is a known issue (KN-3) |
| E21 | The spare needs room, and round trips up to 230 ms | A surviving cached path is the brief's own condition, and some limit on the round trip is inherent. That it is 230 ms for several faults comes from the ladder: a known issue (KN-1) |
| E22 | Floods that fill a link or the kernel's queue | Inherent: a server cannot answer what never reaches it |
| E23 | No order, and a second send is a new message | The brief promises neither. In the README's limits |

Each alarm in the manual has a test that raises it. For another member on another version of the protocol, the test ends at the list that the alarm prints.
