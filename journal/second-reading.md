# A second reading of the tests that the plain rules changed

A test that changes must be replaced by one as strict, and checked by somebody who did not write the change. The rules that closed the gateway's wrong answers changed
documented behaviour, and so many tests. A model that wrote none of them read each changed or deleted test and judge in the commits below. It asked one question: is this
weaker only by what the new behaviour requires? Where it seemed wider, it narrowed the check and ran it. Every narrowed check holds, the trials also on seeds 1,000 to 2,999, so none was seen to hide a fault.

## Wider than needed, and narrowed

| Commit | Check | It excused | It now excuses |
| --- | --- | --- | --- |
| 388da4c4 | The trials' judge, after a rollback | Every key of the trial, for all its time: a try after a DELETE, a round's earlier name, a key with no record | Only keys that had begun before a rollback, and of their DELETEs only those answered after it |
| 388da4c4 | `cannot_be_swept` | Any unbound `unknown` key with a receiver that forgets or settles no keys. Its comment spoke of restarts, and the code did not | Only a key from an earlier run, or one that was to be stored |
| 388da4c4 | The bound on rounds, first exception | Any key that the other gateway's client had voided | Only a stored message from an earlier run |
| f22a2d26 | The same, second exception | A minute from the POST | The run's first minute, as the manual says |
| 388da4c4 | `test_outbox_outlasts_an_outage` | Any reply to its DELETEs | Only `unknown` or `not_sent`, with status 200 |
| f6d9a633 | `test_name_gains_a_site_after_the_void` | Any outcome of a DELETE for a log that is not declared lost | None: it must have no outcome, and the message must arrive |
| cf0d98a1 | Three tests of held messages | A `resend` that failed for any reason, such as a wrong option | Only a gateway's answer for each key |
| 1606d217 | `test_kill_keeps_the_networks_of_the_last_payments` | Any networks that include the receiver | It needs all that the receiver saw, and a path unless the line is `estimated` |
| 1606d217 | The audit's follower | One that had ended by itself, since it was started again | None |

The last test but one stays weaker than before: the paths of a payment that was under way at a kill may be missing. The old ones were guessed from the message before it, and the rule is that a line has only known paths.

## As strict as the new behaviour allows

| Commit | Change | Why it stands |
| --- | --- | --- |
| caf2c706 | Clients give `Tessa-Log`. LG-2's tests want 428 and 421 in place of `unknown`. One trial is deleted | The deleted one tested the guess about an earlier log, which is gone. An expected failure now holds. The harnesses ask for the id anew at each start, so only tests that pass a stored id show that old ids stay valid |
| 52466622 | Harnesses add `--state` and `--new-log`. Tests of choosing a log by its owner are deleted | Nothing chooses now. The system harness and the audit add `--new-log` only at a first start. The Rust harness and the record add it whenever the log is missing, so they cannot show that a lost log is refused; `place.rs` and LG-2's tests do. Nothing tests a damaged `owner` now, which costs the gateway its port |
| d8a932ea | The backup test moves from ramfs to tmpfs | ramfs has no birth times, and is refused. That tmpfs may have extended attributes costs nothing, since only logs of version 1 use them |
| ccf3f338 | A proxy's 4xx is `unknown`, and no longer `not_sent` | That is the rule. The test also checks the alarm and the operator's way out, and takes in DR-3c's expected failure |
| 31684504 | Fields and tests are added | Nothing is loosened |
| 1606d217 | Tests of rotating, restoring and filling the audit file are deleted | The file is gone. The follower has tests of kills, a restored file, a full disk and moved records. The test of a kill after a failover now forbids the cut path, which makes "only paths that were taken" decidable |
| cf0d98a1 | The restore trials force a message only once faults are over and the books lack it | `--force` no longer asks. To force every message that has no ledger booked one twice in 11 of 200 seeds, so the manual's "ask the receiving member" is needed. WG-1's test no longer resends: an operator who names such a key can still have it paid twice |
| f6d9a633 | Tests declare the log lost first | One also checks the 421. The record declares a running log lost, which is harder |
| 388da4c4 | Five tests start the receiver before they expect `not_sent`, or pause the payer in place of restarting it | After a restart only the receiver can say. The outcomes that they want are the same |
| 388da4c4 | The trials ignore a POST that meets a verdict learnt by a DELETE | The gateway gives that POST no outcome either |
| 388da4c4 | The upgrade test and the record no longer compare whole ids | The id names the run. The upgrade test makes every request with 0.4's id instead |

The rollback trials' clients never POST a try again that they were told is `not_sent`. That is an assumption of the promise, listed as RB-2, and not a check that holds.

## A judge that was not changed, and had to be

Since 388da4c4, a DELETE of a `not_sent` key from an earlier run asks its instances, and so is a try with a line of its own at each end. The audit allowed one line for a key,
and a run of seed 2 broke `audit_files_are_whole` 12 times, over two keys. Both lines were true. The rule now allows that one further line, only for a key that a client has voided and only
after a `not_sent`. It must agree with the books and have one copy. The reader made this change itself, so **nobody else has checked it**.

The audit's payers also began every payment with the id of their gateway's first run. After a restart such a payment waits for all its instances, so a receiver's planned stop broke
`payments_get_through` in two runs of three. They now begin with the newest id, as the manual says. That change is the reader's own too.

**Not traced:** one of those three runs of 282fbe11, on a machine with a load of 140 on 32 cores, refused 7,552 messages, nearly all of the one flow of 200 a second, for up to 30 s at a time and with its paths whole.
The other two, and one run of 7ac72b3e, refused under 200 in all.

## The manual, followed on real processes

[A first payment](../docs/start.md), the four steps of paying and both example payers worked as written, also across a restart. So did the changelog's steps from 0.4, with a stored message,
an audit file, two gateways in one host's folder and a moved log. The changelog lacked the `--state` that a follower and a moved log need. The units were only read and verified, not run under systemd.

Three failures of the black-box checks were traced on the way: [DN-1 to DN-3](bugs/dn-1-to-3-three-old-faults-of-the-black-box-checks.md).
