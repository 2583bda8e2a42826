# Testing keys that settle, from outside

A model that wrote none of the gateway tried it on real processes, with a client, an application, a ledger and a checker of its own.
It went first by the contract and [the manual](../docs/reference/gateway.md), and then read the code for cases that load does not reach.
The ledger was the manual's SQL, unchanged, on SQLite. The machine was busy with other work, so nothing here is a timing.

**Faults under load gave no wrong answer. Every wrong answer came from something that an operator does once:** adding a ledger,
restoring a folder, or naming a deadline that is far off. All were first guessed from the code, and then shown on processes.

## Faults under load

Two sending and two receiving gateways, each on an ext4 volume of its own, and four members with three replicas each. Clients
opened 200 keys a second for 60 or 90 s, with repeats, new tries, `wait=0` and one or two instances. A DELETE raced 15% of the keys.
The application sometimes paused for up to 6 s before or after booking, answered 408, 429, 500, 502 or 503, or hung up.

The faults were kills, stops and pauses of gateways; kills and pauses of applications, routers and replicas; cut links and hosts;
full and frozen disks; power cuts; clocks stepped by up to an hour; and wiped and restored logs.

| Arbiter | Logs lost | Runs | Keys | Requests | Faults | False outcomes, or booked twice | Left unknown |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ledger | No | 3 | 42,000 | 171,466 | 139 | 0 | 0 |
| Ledger | Yes | 3 | 54,000 | 255,507 | 186 | 0 | 16, in one run (below) |
| Log | No | 3 | 47,998 | 212,797 | 133 | 0 | 390, each open at a receiver. All settled on its operator's word |
| Log | Yes | 1 | 18,000 | 89,244 | 53 | 0 | 45. Keys of the lost sending logs got 421 |

The checker held every reply against the books: no false `acknowledged` or `rejected`, no booking after `not_sent` without a later try, no final
outcome that changes, and no new try that is told an earlier one's `not_sent`. Where no log was lost, it held the audit record, its copy and `/v1/outcomes` against them too.

**The checker can fail.** With `AND voided < :deadline` taken out of the ledger's POST, it found 979 false `not_sent` replies among 8,000 keys.

The 16 were DELETEs under a lost log's id, which the checker asked only once, for 5 s, of a ledger that can pause for longer. It now asks up to three times, as the manual
says, and the same seed left none. Two more runs gave no verdict. In one the test's own application had died, for no known cause. The other found GW-99, and
was repeated with a sync after each restore.

## Upgrades

| What | Result |
| --- | --- |
| Five rolling upgrades from 0.3 of 6 routers, 12 replicas and 4 gateways, in different orders, with a link cut at every fourth step. One killed its gateways | 136,730 payments, in every pairing of releases. None was false or booked twice. Each `not_sent` was a gateway of 0.3 that was stopping |
| Lookups in the mixed network, by both releases' `tessa paths`, 5.5 s after each cut | None had the dead link, and none was empty |
| A host revoked by each release's tool, half way | Refused 6 s later, by receivers of both releases |
| 0.3's gateways killed with 10 messages under way, also with the audit file renamed, and also back to 0.3 and forward again | Each message has one line, with its networks |
| 0.3's `curl` command, `send`, `recv`, and its Python and Java examples, on the new gateway | They pay. A second run of 0.3's payer gets no status, since its repeat is not handed over again |
| Today's examples, 200 payments each way between Python and Java, with 9 kills | 200 booked, and exit 0 |

## Other checks

- About 130 requests and commands against the contract's rows, with bad input. No status, field or header differed.
  One line a try does not hold at a receiver with a ledger: an unanswered POST has an `unknown` line, and the ledger's later word another.
- 120 logs with a flipped bit, a cut or a zeroed sector: each was refused or gave the right answers, once the third find below was mended.
- 60 rotations, kills and full disks of the audit copy: 4,323 lines, none missing, torn or repeated.
- A sender whose policy forbids one core: of 10,889 packets to and from it on links, with voids and replies and across a cut, none touched that core.
- Failed syncs, 17,500 connections, two gateways on one folder, changed ports, `export` and `grant` over a folder with a log, and forgetting in real time with `--keep 10m`.

## Finds

| Find | Showed as | Now |
| --- | --- | --- |
| A receiver gains `--ledger` | A DELETE under another log's id got `not_sent` for a key that this receiver's log had acknowledged | Mended |
| One of two instances has no ledger, and is down | That DELETE got `not_sent` from the other, for a booked payment | Mended: it waits for every instance that is named |
| `cp -a` of a recent backup over a killed gateway's folder, or a cut tail | It started under the same id, and said `not_sent` for a booked payment. So did 10 of 60 damaged logs | Mended where the file system has extended attributes |
| A deadline further off than `--keep` | The key was forgotten after 12 minutes, a day before its deadline. The same request was booked twice, and another after `not_sent` | Mended |
| `--ledger` before an application that has none | One payment was booked 7 times, and `/health` said ok | Mended: one POST, and an alarm |
| The log's file is removed or replaced under a running gateway | New payments were acknowledged, and recorded in no file | Mended |
| A power cut soon after a restore (GW-99) | The restored files had never been synced, so the log would not open | Mended: the inherited files are synced before the new id is taken. Its script failed before, and holds |
| A slow application with many workers (GW-93) | Three quarters of each batch were refused | Mended |
| That fix, with few workers | 68 booked payments of 198 stayed unknown, since the gateway hung up on them | Mended, but they are unknown until answered (GW-97) |
| A tenth of the answers take 8 s | Acknowledgements fell from 900 to 8 in 1,000 | Mended at the default timeout. With 3 s and a timeout of 1 s, up to 77% are still refused (GW-98) |
| A DELETE's `to` under the gateway's own log | It was ignored, so a key stayed in doubt at an instance that had gone | Mended |
| Keys that were sent through 0.3 | A repeat or DELETE after the upgrade can get `not_sent`, since the log never had them | An upgrade step |
| 0.3's example payer against today's example receiver | Booked, but never answered | An upgrade step. Today's examples also need today's gateway |
| "However late" in the manual, `--new-id` left in place, and two error messages | | Mended |

Each mended wrong answer was tried again with the script that had shown it.

## Not tried

More than 200 keys a second under faults; the limits on remembered and open keys; real round trips or packet loss; several machines;
file systems other than ext4 and tmpfs; a rolled-back snapshot; a member that lies; proxies; and a change of keys or roots in a mixed network.
The test's own programs are not kept. PAY-1 to PAY-7 in [tests/system/](../tests/system/README.md) judge against books in the same way.
