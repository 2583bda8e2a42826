# The last check of 0.4

A model that wrote none of the product checked release 0.4.0 (e7304d31) from outside, going by the manual.
**It found no loss and no wrong answer.** Two lesser [finds](#finds) are open, and one of them failed one of the two audits.

## Method

Eight members in two domains ran as real processes. Six of ten gateways were behind the kernel's NAT, with a random port for each destination.
Four applications kept a ledger. Two booked whatever came, so that a duplicate would show. In runs with overlapping faults, all of them now and then declined, stalled, failed or hung up.
One payer and one application used mutual TLS, and two payers forbade a carrier.

A recorder kept every request, reply and booking, the gateways' audit records and receipts, and those payers' packets on the forbidden carrier's link.
A separate judge read that record. Both were written for this check and are not in the tree. They borrowed only the system tests' code that starts networks.

| On | Faults, three at once |
| --- | --- |
| Links | Cut, cut one way, 25% loss, a whole member cut off |
| Routers, applications | Killed, paused |
| Replicas | Killed, paused, back with an old or empty disk, all of a member's killed |
| Gateways | Killed, stopped, paused, cut off, reloaded, back with an old or empty log |
| The NAT | Mappings forgotten, a new outside address, cut off |
| Names | A BIC moved between two members |

| Run | Seconds | Keys | Faults | Acknowledged | Rejected | Not sent | Unknown | No outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Every kind of fault | 180 | 10,800 | 149 | 8,333 | 689 | 1,468 | 223 | 87 |
| Mostly gateways' crashes | 100 | 6,000 | 144 | 3,897 | 346 | 1,594 | 6 | 157 |
| Moves amid partitions | 160 | 6,400 | 126 | 4,233 | 343 | 1,810 | 0 | 14 |
| One network fault at a time, timed | 160 | 6,400 | 17 | 5,885 | 515 | 0 | 0 | 0 |

Of these 29,600 keys, 25,401 came from behind NAT, 19,577 were signed, 8,339 named, 5,756 stored, 3,555 ordered, 3,477 bulk, and 1,814 had a void sent after them.
Of the unknown ones, 214 had lost their payer's log and went to a payee with no ledger or to the moving name, so no ledger was asked.
Ten waited for the operator of a payee with no ledger, and five for an earlier key. A key has no outcome if no reply ever gave one, as when its gateway was down.

## Promises

Every rule held.

| Promise | Cases |
| --- | --- |
| A key is booked at most once; intact, and from its payer | 24,441 each |
| It reaches an instance that was named, or the BIC's owner. A move may take 5 s | 24,441 |
| It is handed over within 2 s of its deadline, unless the payee was paused | 24,441 |
| `acknowledged` and `rejected` match the books; an answer is the application's | 48,118 each |
| A final outcome never changes | 24,241 |
| After `not_sent` nothing is booked but by a new try, and after a void nothing at all | 13,587 |
| Another body under the same key is refused | 928 |
| A missing answer comes when asked for again | 17,298 |
| With a ledger every key settles, also after either log is lost | 21,515 |
| A stored message is forwarded | 4,395 |
| `after` keeps the order | 2,177 |
| The networks in a reply obey the policy | 29,652 |
| No payment or answer is seen on the forbidden link, while a payer with no policy is | 3 payers in 4 runs |
| A signed payment has a receipt | 14,343 |
| A receipt matches the books | 44,486 |
| It is the same bytes at both ends and after restarts; `verify` passes it offline; so does a check of both signatures written from the protocol page | 14,783 each |
| The audit record and `/v1/outcomes` have each final outcome once, and no false one | 112,161 |
| A client with no certificate cannot pay; nothing crashes or starts on an old log | 4 runs each |
| After the faults, every pair pays | 132 |
| Across one fault, a payment arrives within 1 s. The slowest took 0.08 s, and the slowest reply 0.36 s, on links with no latency | 6,400 |
| Lookups exclude a cut link after 5 s | 9 |

**Each of the 26 rules can fail.** For each, one thing was falsified in a real record, such as a second booking, a missing audit line or an altered receipt. The rule broke every time.

Three rules first asked for more than the manual promises, and were narrowed before these runs. Nobody else has reviewed that.

- An answer cannot come from a payee that has no ledger and has lost its log.
- A stored message ends as `not_sent` when its BIC moves.
- A payee's statement of its policy obeys only that policy. Its inquiries for link states are let pass too, since a packet does not show which endpoint sent one.

### The brief's promises

The [audit](../audit/README.md) judged these, beside the project's whole test suite on the same machine.

| | `--seed 371 --duration 420` | `--seed 372 --rich --duration 200` |
| --- | --- | --- |
| Members, faults | 29, 158 | 32, 78 |
| Packets stay on their path; saved segments stay; only valid segments; overload is explicit | Held | Held |
| Failover in 1 s: the longest delay, among so many messages | 0.77 s, 151,901 | 0.43 s, 81,161 |
| Revoked links leave lookups in 5 s | Held | Held |
| Rules held, untested, broken | 40, 3, 0 | 39, 3, **1** |

### Receipts and NAT

- 6,785 signed payments ran through new grants, new roots with and without grace, new members' keys, restarts, and a ban that was lifted. All 6,729 receipts verified afterwards.
  So did those of 16 MiB, of odd keys, and of a key settled by hand. A change to any of ten fields failed `verify`, and a revoked host could not pay.
- Routers bound no alias for a wrong key, a wrong signature or another socket's cookie. Amid 40,000 malformed binding datagrams, no payment took over 0.03 s.

### Upgrading from 0.3

A network made by 63e5cc97 was upgraded under load, one process at a time, by the changelog's steps.

| Gateways | Payments | Between releases | Unknown | Wrong | Audit lines | Missing or false |
| --- | --- | --- | --- | --- | --- | --- |
| Stopped cleanly | 10,627 | 1,876 | 0 | 0 | 21,129 | 0 |
| Two of six killed amid payments, leaving a `.wal` | 10,500 | 1,821 | 4 | 0 | 20,904 | 0 |

A lone replica served a segment from its 0.3 store while the registrant was paused. Signed payments to 0.3 were `not_sent`, with the cause.
Afterwards `tessa doctor` was content, and a signed payment by name passed from behind NAT, on 0.3's keys.

## Finds

1. **Open: the slowest large payments have become slower.** 24 clients sent signed payments of 2 MiB without a pause, to and from one gateway behind NAT, with the whole network on six cores.
   All were acknowledged, at the same rate in both builds. The cause was not traced. The commits between them change the sender's limits, leases and batches.

   | Build | The slowest in each run, with no fault | With a NAT flush and a router's restart |
   | --- | --- | --- |
   | febb9b3c | 0.41, 0.38 s | 0.61, 0.76 s |
   | e7304d31 | 2.46, 1.21, 1.81 s | 2.12, 2.25, 2.12 s |

2. **[Since traced](bugs/whole-answer-marked-partial.md): an answer was marked partial after the faults.** That broke `everything_recovers` in 1 of 557 cases of the second audit, 64 s after that replica's restart and in no recorded stall.
   It had 1,500 segments, as whole answers did, and 12 s later the same question was answered in full. The run was not repeated.
3. **Now in the manual:** a payee's statement of its policy, and the payer's acknowledgement of it, cross networks that only the payer forbids.
4. **Not seen again:** the first audit, on a8e85e13 and a machine with a load of 125, held every untimed rule. But it had 92 late or refused messages and one refused payment outside its 424 stalls.
   The guess was that senders keep a limit long after a stall. Pausing routers and hosts for up to 0.7 s on quiet cores showed no such thing, in 0.3 or since.

Earlier builds that had both receipts and NAT carried 43,800 more keys through 683 faults, also with no loss or wrong answer.

## Not tried

- Full size, many machines, 2 million messages or 50,000 segments a second, and 20 to 50 paths to each peer.
- Power loss, full disks, and growth of memory: the audits were too short for that rule.
- NAT, names and receipts with wrong clocks, hostile links or long round trips. TLS with reloaded, expired or revoked certificates.
- A host behind NAT on several threads, on the last build: six cores never made it start them. It held on febb9b3c, with eight.
- A payee's own policy, and that bulk yields: bulk payments were checked only for their outcomes.
- Tunnels and library programs across the upgrade, data of 0.1 and 0.2, stock SCION, and installing from a git URL.
