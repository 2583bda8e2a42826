# The last check of 0.5

The tester is a model that wrote none of the product. It took the promises from the brief and the manual, recorded real processes under faults, and judged each record.
It then read the newest changes, guessed how they break, and ran those guesses. It changed no product code.

**It found no loss, no second booking and no false outcome within the promises' limits.** One field of a receipt could mislead, and its author has mended that.
Two finds are open: a sender can stay slow after a stall, and one packet of an answer obeyed a new policy too late. The audit's limits on time were missed on a crowded machine.
The [known wrong answers](../docs/known-issues.md#wrong-answers-and-lost-data) remain.

## The promises, and what judges them

| The brief or the manual says | Judged by |
| --- | --- |
| Packets stay on their path. Saved segments stay. Only valid segments. Overload is explicit | The [audit](../audit/README.md), with replicas that lie, or come back on old, empty and damaged disks |
| Traffic leaves a failed link in 1 s, and lookups in 5 s | The audit |
| A message is delivered once, intact, in time and within policy. Tunnels keep every byte. Revocations hold | The audit |
| A key is booked at most once. `acknowledged`, `rejected` and their answers are the application's word | `record/truth.py` |
| `not_sent` holds, and after a DELETE's you may pay another way. `after` keeps the order | The same |
| With a ledger every key settles, and without one the operator settles it | The same |
| A group loses no key, verdict or stored message, and nor does an upgrade from 0.4 | `record/group_truth.py`, `record/upgrade.py` |
| `/v1/outcomes` and the audit record have each verdict. Nothing is handed over late | The same, and `record/check.py` |
| Payments and answers obey both policies on the wire. A former owner of a BIC is not paid | `record/check.py` |
| A receipt says what the books have, and verifies offline | `record/receipts.py` |
| A client sees only its own keys. A host behind NAT pays and is paid. Each service gets its own messages | A variant of the groups' record, which is [a patch](patches/groups-behind-nat-with-clients.patch) |

### The judges

The earlier testers' judges were read first. They had two gaps, and one fault.

| Was | Now |
| --- | --- |
| Once a later try had been POSTed, a booking of the earlier, voided one passed | A ledger's booking names its try, and is held against each `not_sent` |
| No record of groups or batches judged lateness | It may be 2 s, and the 1 s by which a leader's clock is off |
| A doctored deadline of "2200" crashed the judge, in 1 run of 7 | They are whole times |

Each run doctors its own record, and has no verdict unless all are caught: 21 ways with snapshots, 31 for groups and the upgrade, and 36 in `check.py`.
A doctored *product* was caught too. With an index that overlooked 1 key in 50, a run of 20 s broke seven rules, among them "a false not_sent" and "paid both ways".

## The last commit

533bea80, built without link-time optimisation, for nine minutes. All of these ran at once, on 24 cores. None was repeated.

| Record | Runs | Keys | Faults | Rules broken |
| --- | --- | --- | --- | --- |
| Groups with batches, on eight cores | 2 | 46,053 | 345 | None |
| The same, behind NAT, with named clients and two services | 1 | 21,755 | 172 | None |
| Groups whose three seats go back | 1 | 18,139 | 148 | None within the limits |
| An upgrade from 0.4. 329 stored messages were paid across it | 5 | 22,537 | 327 | None |
| Lone gateways whose disks go back | 3 | 20,507 | 386 | None within the limits |
| Lone gateways with restores, policies and a moving BIC | 2 | 14,316 | 319 | **One packet, below** |
| The index on disk | 1 | 2,400,000 | 2 power cuts | **20 `unknown`, below** |

The first five rows got 9,423 receipts, and 927 of those were verified offline. None was false.
The limits of a disk that goes back concerned 359 keys. Of those, 39 were booked twice, and a DELETE called 224 `not_sent` although they were booked.

- **One packet of an answer crossed a network 1.57 s after its payer had forbidden that,** where the rule allows 1.5 s (`load.py`, seed 26). The payer's member had just had a node restarted, and a link had been cut.
  It was not traced. CO-1 and RT-28 are near it, but neither names this case.
- **The index's test failed.** With the receiver's run damaged, 20 of 4,800 repeats through a new payer ended `unknown` within their 3 s, where it expects `acknowledged` or a refusal. No outcome was false.
  That may be right for a receiver that cannot read a key. It was not traced, and the test is unchanged.

| The audit | `--seed 502 --duration 420`, on 533bea80 | `--seed 501 --duration 240`, on 690e3655 |
| --- | --- | --- |
| Faults; messages | 155; 161,274 | 83; 97,689 |
| Rules on paths, segments, delivery, policy and outcomes | Held | Held |
| Stalls of the machine, and the longest | 411; 4.4 s | 528; 0.9 s |
| Messages that were late or refused outside a stall | **5,** all behind one of 40 KB, as [below](#a-sender-that-stays-slow-open) | 0; the slowest took 0.68 s |
| Within one | 6,777, of which about 3,700 never arrived | 0 |
| Other rules | Six more on time were missed only within stalls. Four alarms stayed (DN-2) | DN-1. Two answers stayed partial, within a stall |

**So the 1 s of promise 4 is not confirmed for the last commit.** No audit had a quiet machine, and each exited with 1.

## Before it

On 8829f26e, or on builds with receipts. The machine had a load of 200 to 500 on 32 cores.

| Record | Runs | Keys | Faults | Rules broken |
| --- | --- | --- | --- | --- |
| An upgrade from 0.4, one process at a time. 1,332 stored messages were taken by 0.4 and paid by 0.5 | 23 | 76,548 | 1,344 | None. Two runs had no verdict, by faults of the test |
| Groups with batches | 2 | 6,485 | 52 | None |
| The same, with five seats behind NAT and named clients. Another client asked 6,686 times, and never got an outcome | 3 | 15,364 | 125 | None |
| Lone gateways whose disks go back | 2 | 2,121 | 65 | None within the limits |

**Beyond the limits, outcomes are false, as the manual says.** In that last row, 55 keys were lost by both their payer and a receiver with no ledger. Of those, 28 were booked twice, although the receiver had `--new-id`.

### The index on disk

No running gateway had written one, since that takes 2 million keys.

`test_keys_in_the_index_on_disk_are_booked_once` pays 2,400,000 on the product's own limits. Both gateways lost their power while they wrote their first run. Repeats were then made at the payer and through another gateway, also with the runs damaged and deleted.
No key was booked twice, and no outcome was false. A key in a damaged block gets 507 until a restart. A start that must make the run again took 6 to 17 s, and one that need not took 1 s at most. No merge was run at that size.

The other runs used a build with segments of 32 KiB and a run for every 60 records, so that a minute makes dozens of runs and merges.

| Record | Runs | Keys | Faults | Rules broken |
| --- | --- | --- | --- | --- |
| Groups, also with NAT, services, 45 damaged runs, and all seats going back | 4 | 26,498 | 220 | One alarm |
| Lone gateways whose disks go back | 1 | 3,339 | 66 | None within the limits |
| Lone gateways with restores, policies and a moving BIC, which then forget their keys | 1 | 3,429 | 62 | One alarm |
| Groups with a `--keep` of two minutes, in which all nine seats forgot keys | 1 | 18,162 | 194 | None |

Both alarms said that the index cannot be written, after a full disk had been cleared. The next try comes after 60 s, and the alarm lasts until then.
A further run of 22 minutes was stopped while it was being judged, and counts for nothing.

### Guesses

| Guess | Result |
| --- | --- |
| A receipt's time is of a try that was never booked | **Right.** One instance of a ledger took a try that a proxy lost. Another booked the key 16 s later, and the first then signed `acknowledged` with its own time. A receipt now has no time where a ledger decides |
| A conflicting offer overwrites the true payment's evidence | Wrong |
| A receipt can be had for another body, by a payer's `settle` and a void with no fingerprint. Or when the two operators disagree, or with the signatures swapped | Wrong: each is refused |
| In a batch, a key with a blank at its end becomes a second key | Wrong: 400 |
| 500 answers of control characters overflow a message between seats | Wrong: 49 MB of 64 |
| A chain of 500 in one batch, given backwards, loses its order at a take-over | Wrong |
| The queue of batches tells a refused one an outcome | Wrong: 600,000 keys in 96 batches of 500 at once, with a power cut at the receiver, had 1,112 refusals and true outcomes |
| `trust.memo` vouches for an altered TRC, or counts when it is torn, padded or another replica's | Wrong |

The receiver's split by key had three sides on four cores, and seven on eight, and nothing came of reading it.

### A sender that stays slow (open)

The first audit (`--seed 501 --duration 300`) ran on crowded cores, with 346 stalls. Every rule on loss, paths, segments and outcomes held.
But 16 of 114,024 messages were late or refused outside a stall, and 47 more within one. Twelve of the 16 followed the pause of two routers, and were not traced.

The other four had no fault on any link. A flow with one message a second sent 40 KB at a packet every 100 ms, over links of 100 Mbit/s or more. That took 3.1 s, and its next three messages were refused. Two more flows did the same within a stall.
The guess is that a starved router reported a queue, and that the limit was then set from the little that the flow had been sending. It is listed under SM-3.
That audit also met DN-1 and DN-2, which are known.

## Can the known wrong answers have a fix?

No plain rule closes one. This was judged by argument, and nothing was built.

| Bug | Reading |
| --- | --- |
| RB-1 | The two histories are alike, so only `unknown` or a third witness serves both. A group is such a witness: its records show nothing false when one seat goes back, also without a ledger |
| RB-2 | One case has a cheaper fix than its entry says. Let a POST make an offer only if it also shows the present run's id. One that a proxy has held then cannot, but every client must change, and one that repeats a `not_sent` try is still paid |
| US-1 | A verdict with no name could give 500 to a repeat by name. That mends one gateway, but not two: a ledger's empty `name` may also be a payment by name from 0.4 |
| KN-13 | The proof for a liar's own link stands. Nothing was found to add to its second reading |

The application that books and then answers 301 is among the promises' assumptions. The POST that a proxy holds across a rollback was only behind a link, and is now in RB-2's own line.
The [changed tests](replaced-tests.md#tests-that-changed-before-05) have their own entry.

## Not tried

- Full size, many machines, 2 million messages a second, and 20 to 50 paths to each peer.
- Real losses of power. These were file systems that dropped what was not synced.
- An upgrade of a log of millions of keys, or one that goes on to found a group.
- Receipts across a rollover, a revocation, or policies that share no path. A full table of NAT bindings on real processes.
- TLS, and growth of memory.
