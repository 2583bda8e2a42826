# Tests that changed since 0.3

A model reviewer who wrote none of the changes held every changed or deleted test, script and rule against its form at 63e5cc97, up to ac9250d0.
The repairs under "Weaker without cause" are the reviewer's, and nobody else has checked them. `crates/check` is unchanged.
A key of its own for each payment, and renamed functions, are not listed. Verdicts name the row of the payments contract that changed.

## Weaker without cause, and now as strict again

| Test | What it had lost | Now |
| --- | --- | --- |
| `a_message_that_waits_for_its_turn_is_not_posted_once_its_sender_is_revoked` | An offer waits only 1 s, so none outlasted the revocation. **It passed with TR-5's fix taken out** | It sends through the library, whose messages still wait, and fails without that fix (300 POSTs for 256). The form with offers stays beside it |
| `audit_files_are_whole` | Of the audit file it only counted final lines. It compared no networks after an unknown reply | Each line has one copy, a final one the same in all recorded fields, and no copy lacks a line. The line has the reply's networks |
| `tests/system/soak/check.py` | It no longer read the audit files that its load rotates | The same rule for copies |
| `python_pays_java…` and its twin | The receiving example was no longer killed | It is, with a payment in doubt, besides each gateway |
| `each_try_has_one_line_at_each_end…` | The sender's two paths, and the receiver's file, after the crash | Both are back. See below for the first 20 ms |
| `an_instance_is_tried_again_unless_its_failure_is_final` | Its successor is told which failures are final | `only_a_final_failure_rules_an_instance_out` has the six cases |
| `known_issue_a_file_that_leaves_the_folder…` | Deleted, though GW-9 is still open for the copy | Back, and expected to fail |
| GW-38, GW-50 | They would have held with nothing paid | They need their payments again |
| STO-70, STO-71 | They knew only the new wording of a final refusal | They know both |

## Still weaker, with no row of the contract behind it

| Test | What is missing |
| --- | --- |
| `each_try_has_one_line_at_each_end…`, `a_line_gets_all_of_its_paths_or_none` | 0.3 noted each path before a packet took it, so a kill lost none. Now a kill in an offer's first 20 ms, or just after a new path, can (KN-18). The test waits until both paths are logged. After a power cut the line has more than it had |
| The sweeps of `audit/tests/orders.rs` | They put each fault at each system call. The log has its own trials on a failing disk. The copy has 60 histories of rotations and crashes, and meets a failing disk only in AS-1, GW-26 and one network test |

## Weaker where the contract changed

| Old | New | Row |
| --- | --- | --- |
| `…outlives_its_timeout_in_a_stalled_gateway…`, `…restarts_the_timeout…`, `each_request_behind_a_slow_one…`, GW-2a | The same steps with `deadline`, or a void. **A `timeout` now runs from when the gateway reads the request** | Asking |
| GW-24a, 24b, 24c, 38, 50, 59 | The client voids the key where it waited for 2 s, and the outcome must be final and true. The outage spares the void's connection | Asking |
| The 16 unit tests of `arrival.rs` and `caller.rs` that dated a request or looked for its client | Gone with that code. The scripts above cover the promise | Asking |
| `no_connection_is_kept_on_which_its_client_would_post_again…`, `a_client_that_would_post_again…` | Gone with the rules on `User-Agent`. `a_repeat_joins_the_first_request…`, GW-53, GW-90 and PAY-1 cover the promise | Key |
| `gateways_keep_time`, `check.py`, `the_next_instance_is_tried_only…`, `a_2xx_counts_only…` | A reply may come 2 s after the deadline, where it had 0.2 or 1 s. An `unknown` may have a final line | Outcomes |
| Three tests of a stop, GW-35 | 507 for 503 | No outcome |
| `a_refused_request_has_its_line…`, `a_head_that_cannot_be_read…`, four unit tests of refusals' lines | `a_refused_request_is_counted…`, with the same statuses | Audit |
| `no_message_moves_while_the_audit_file_cannot_be_written`, the other unit tests of the file and its `.wal` | The file is a copy, and payments go on. The log's tests, PAY-7, GW-15 and GW-26 ask the same of the log | Audit, The log |
| `…_takes_only_what_it_books_or_waits_for` | `…_goes_by_its_own_payments_status`, `…_keeps_a_ledger`. The payers no longer send again, or keep `.payments-sent` | Key |
| `a_rotation_that_a_second_start_and_a_crash_interrupt…` | The crash follows a reply. An open key's line is in `each_try…` | Audit |
| Two tests of STO-79 in `stuck_beacons.rs`, two of `links_allow_a_way` | A way that nobody keeps gets a prompt "no allowed path is known". The search went with its tests | Control: absence is claimed only from whole knowledge |
| Six tests of `peering.rs`, two of them expected failures | Two. The last up segment is withheld, so none ever lists the dead link. Stricter on that, and a stock client may wait without end | Promise 3: fewer paths, or a refusal |
| `below_a_parent_of_0_2…` (STO-76), an expected failure | Dropped, and not fixed. A parent that never signs is the paused signer of those two tests | Upgrades: older releases go through 0.3 |

## As strict, or stricter

| Test | Change |
| --- | --- |
| `nothing_is_posted_after_its_time…`, GW-5c, GW-37, GW-48, AS-1 | `deadline` and the log stand for `ask_after` and the file. Outcomes must also settle, truly |
| AS-3 | A void is added. It hides no lateness: AS-3b plays the same steps, and still fails. GW-17c is only moved |
| GW-2b, GW-17b | Each round pauses at the next readings of the clock, since the message now moves later |
| `a_line_names_the_networks_of_attempts_that_were_declined` | The first instance declines with 429 |
| CLI-2 | It drops receipts by kind, since two policies that share no path no longer connect. With the fix taken out it shows the splice |
| OP-92 | It takes the step that a refusal names, retires again, and judges as before |
| `retiring_after_a_restore…`, `a_cas_key_gives_way…` | They put back or remove the chain of acts too, so that the old check is still reached. The same assertions |
| `retiring_after_a_revocation…`, `a_mistyped_name…` | `revoke` leaves the register alone, and `certs/` has one more file |
| The tests of TR-46 and TR-48, expected failures | One test that passes once the member has announced its key. TR-47's keeps its case, and has four more. None expects the failure of a member that cannot announce |
| `a_named_policy_takes_what_it_lacks…`, `an_acl_that_is_as_strict…` | The first lifted a denial, which was CLI-90. The second now checks both directions |
| `NoPaths::Policy` in several tests, STO-66, `no_path_is_true` | The new name and wording |
| `kn_3_…`, `a_cut_with_a_stampede_keeps_the_second` | The same bodies, no longer expected to fail |
| `no_message_is_late_among_three_hostile_links`, an expected failure | Another seed, since probes shift the random stream |

## The bugs' first scripts, unchanged

Thirteen of 20 hold, on a build from just before 7dbbc06e. The other seven assume the old contract, and six of those hold once they follow the new one.

| Script | Why it does not hold | With that changed |
| --- | --- | --- |
| P-78, P-82 | They give no key, and get 400 | Hold |
| FO-90 | The same | Failed then, and was mended later |
| GW-92, MSG-90 | They pay two members under one key, and get 422 | Hold |
| P-75 | Its bank sends "pending" and then "rejected" under one key, so the second gets 422 | Holds |
| OP-92 | `retire` now refuses the restored folder | Holds |

GW-91b holds in both forms. In the first, clients resend with only a `timeout`, so about 600 payments stay `not_sent` for good (A new try).

# Tests that changed since 0.2

Every test, script and checker that was changed or deleted since 93bb1d1 was held against its earlier form, commit by commit up to d20b81a,
by a developer other than the change's author. Changes that only follow a renamed function or a file's new layout are left out.
No test is ignored. The lab's ranks of niceness are those of 93bb1d1.

## Weaker

| Test | What changed | Now |
| --- | --- | --- |
| `a_false_alarm_resends_only…` | It cut a link under a flow that had been quiet for 3 s, and asked for delivery in 65 ms. Both successors keep the flow awake | The first workload is back, as `after_false_alarms_and_a_silence…`, with 185 ms. **The old limit is not met:** a quiet flow knocks first |
| `a_link_signed_down_is_not_used…` | 10 ms became exactly 30 | The same cost of the knock, which keeps a message to a dead receiver from ending as unknown |
| `new_keys_cost_one_packet_a_host…` | The first payments may take a round trip more. The old limit applies to the next | The same |
| `tests/system/soak/check.py` | It took null networks in any audit line, and status 143 from any program | Tightened: only in the line of a sender that crashed, and only from `recv` |
| `neither_a_dead_link_nor_a_new_speaker…` | It left out the peering link, from 9c69f82 to 27c70c5 | As in 93bb1d1 |
| `a_dead_peering_link_leaves_the_segments…` | Deleted with the fix that it tested | The script of STO-13a shows the bug |
| `ways_past_the_cores_outlast_a_restart_of_each…` | Its successor restarts all replicas at once, but 20 s later | Restored beside it |
| `only_a_later_decision_changes_one…` | Two more subjects gave its seeds other stories | It plays both sets |
| `tests/system/soak/check.py` | It no longer judges a failover while a changed policy is in force | Kept: that policy may forbid the only way round. It skips also where it does not |
| `a_quiet_flow_on_a_long_path_knocks_once…` | Its round trip went from 480 to 280 ms, in 69af4e1 | The first is back as `…on_a_very_long_path…`. **It fails,** with an unknown outcome, and is marked as expected to |
| The script of GW-24 | It gave an absolute deadline | The first script is back, as GW-24a |
| 135 scripts of 107 fixed bugs | Deleted from `repro/`, so CI no longer plays them on real processes | Each bug's file names a Rust test, and each of those exists. They are in the history, at 798ac5c |

## As strict

| Test | What changed | Why it asks no less |
| --- | --- | --- |
| `a_ban_is_carried_over…` | The saved ban goes into the trust store, and not to the issuer | A starting replica now does so. It keeps its assertions, and gains one |
| The script of MSG-16 | The standby starts within 0.6 s of the last payment, and not 1 s after it | After a second of quiet the payment would no longer leave, so the old script could show nothing. It retries its set-up, never its verdict. The bug's file names the case that is left |
| `a_stalled_receiver_is_not_handed…`, `send_tells_unknown_from_not_sent` | The receiver takes the message and does not answer | One that is never taken is now "not sent", which the former asserts too |
| `no_probe_follows_up_a_loss…` | It lets packets that have left reach their first link before the policy changes | No time passes, and none may cross afterwards |
| `sequences_match_whole_paths` | A blank sequence no longer allows a path | That asserted CLI-4. `a_blank_sequence_is_refused` asserts the opposite |
| `a_lookup_that_finds_nothing_is_parked…` | Three questions confirm before the rest park | The limits on lookups and on time stand |
| `a_damaged_log_is_set_aside…` | The wrong byte is near the end | That is the case that passed for a torn write |
| `a_flipped_bit_never_yields…` | Replaced by `any_wrong_byte_is_damage…` | Every value of every byte, in both formats, though of one log |
| `nothing_is_written_after_a_stall` | Replaced by `a_call_after_a_pause…` | The pause now falls between the check and the write. The scripts of GW-17 cover the gate above it |
| `lines_that_could_not_be_written…`, `however_much_of_the_file…` | The first is gone, and the second no longer tears the log's last line | The tests in `audit/tests/orders.rs` fail each system call, and lose power, at every step |
| `a_disk_that_hangs…` | The message has 8 s | It asserts that the refusal comes before then |
| The trials' bound | It is skipped if any link is lossy, and not only a hostile one | Only the new trials `Noise` have other lossy links |
| The lab's checker, and two of its tests | Their histories gain a fault | An unknown outcome with no fault is now a break |
| The scripts of FO-20, FO-21, MSG-19, OP-35 and STO-29 | Deleted with their fixes | Each has a Rust test. That of OP-35 runs the runbook itself |
| The scripts of AS-1, RT-6, STO-15, TR-20 | Their set-up: more payments until a sync fails, drops counted as arrivals, the new frame, a copied record | Their verdicts are as they were |

## The checker (KN-20)

- The two expected failures `kn_20_…` gave way to tests of the history's new lines, `reply` and `paths`, which must pass.
- Three tests of other promises had a message fail beside a cut from outside, which now breaks `failover_1s`. Their cut comes earlier, or leaves no path.
- A hand-over that is late because its sender was paused was asserted to keep the promise, and is now asserted to break it.
- So is a segment that is missing from a complete answer while its link is cut but not signed down.

## Memory (KN-15)

- `a_tight_heap_keeps_no_large_block…` asserted that buffers are not freed after 5 s, and now that they are.

## The sender's later mending

An independent model reader checked these.

- Two tests in `notices.rs` expected resends for each of three false notices, which was the fault of KN-19. They expect them for the first alone.
- `more_paths_are_asked_for_only_when_none_works` allows 6 requests, where it allowed 7.
- `Crowd` seeds 3000227, 4000878 and 4000694 were expected failures for a while, and [must pass again](bugs/kn-1-8-9-several-faults.md).

## The audit's history, and the lab's last excuses

An independent model tester read the checkers' changes for [STO-59](bugs/sto-59-audit-outlasted-the-history.md) and [KN-20](bugs/kn-20-checker-excuses.md).

| Change | Verdict |
| --- | --- |
| `audit/load.py`, `audit/history.py` | As strict. The rule is the same. It excuses more only by revocations that replicas stored, and it hears of more saves |
| `exclusions.rs` | Stricter: a scenario's cuts are judged as before, and cuts from outside too |
| `supply.rs` | Stricter: the links left out are a subset of the old ones. It takes any two faults for flapping, but only while the link is listed as down |
| `saved.rs`, links | Stricter: a cut alone excuses nothing, and 10 s became 3.3 s. That is the protocol's age for reports. Promise 2 gives no such time, and was reworded to match |
| `saved.rs`, revoked keys | **Weaker**, by a new excuse. The brief's "until revoked" covers it, but promise 2 listed no revoked key until the same commit. It is also wider than that: the line names no key, so it excuses a member's segments under its new key if they were saved within 10 s, for the rest of their life |

**STO-59 explains why the audit could not judge, and not what happened.** The summary prints the earliest breaks, so all 334 came after the history's end, and none
is evidence of a loss. But the first answer broke the rule once, where that link being down would break it 12 times on the record of a repeat. A withdrawal, which was
as invisible, may fit better. A loss is neither shown nor ruled out.

**Still wide, as before.** In the audit, a withdrawal excuses its route for good, whatever the version. On two shelves of that repeat, 38 of 434 live routes had been saved again and were not judged.

Both were narrowed afterwards: the history names the revoked key, and in the audit a withdrawal covers no later save.

## The last changes

An independent model reader, who wrote none of them, read these.

| Change | Verdict |
| --- | --- |
| The checker's excuse for a revoked key | It now covers only segments which that key signed, from the revocation on. 93bb1d1 had no such excuse, so it stays **weaker** by that much, as promise 2 does. 0.2 dropped such segments too |
| The audit's withdrawals | Stricter: it excuses a subset of what it did at 93bb1d1. A version that is saved within 5 s of a withdrawal is still excused |
| New seeds for the expected failures of `Tangle` | Stricter: every earlier seed must now pass, and the limit over 800 seeds is that of 93bb1d1. Each such test stops at its first broken seed |
| FO-34's script became a Rust test | Its limits are as strict, in the simulator. **Weaker** on real processes, where CI no longer plays it: on a busy machine the script missed its 2% in two runs of five, with 3%. `known_issue_past_capacity_no_outcome_is_unknown` has the promise itself |
| A stalled application in `tests/sessions` let no timer run | Was weaker: the random runs no longer met messages that are sent back during a stall. **Restored:** its three users play both kinds of stall, and pass |
| `heap.rs` | Stricter on memory, since 32 MiB more must be gone. It no longer asks that buffers are kept for 5 s, which nothing promises |
| The tests of TR-38 and TR-40 | Were weaker: no test had a long-held ban whose lift and chain come together. **Restored,** and it passes. Both deleted scripts still hold |
| `no_path.rs` became `stuck_beacons.rs` | Was weaker twice: the outward route's first 5 s went unwatched, and a link came up 5 s after its core's pause instead of at once. **Restored** beside the new forms, and both pass |
| `peering.rs`, 1 s became 5 s | **Weaker,** by STO-55's 4 s of busy. The strict form is back as `the_last_segment_is_served_within_a_second…`, and is expected to fail |

### Since 3433570d

| Change | Read by | Verdict |
| --- | --- | --- |
| The script of STO-81 excused a first lookup that took 0.7 s | An independent model tester | Was **weaker**: it inferred the partial mark from the time. The old judgement is back. It fails about one run in five and is listed as expected to, so CI no longer guards that fix |
| The script of GW-48 removes the payer's record before the second run | A developer other than its author | It shows what is left of the bug, and is still expected to fail. Its earlier form holds, as does its control. The examples' test now asserts that a corrected payment is refused and not sent, in both languages |
| `a_message_that_has_waited_does_not_leave…` asks for the outcome after 14 ms, not 1 s | The same, and an independent model tester | Stricter. It still waits a second before it asks that nothing has arrived |
| `a_host_that_stalls_through_new_keys…` uses `next_event_at` | The same two | As strict: the assertion stands, and an early `None` cannot pass it |
| The tests of TR-46 | Their author only | The one that passed is an expected failure again, since its fix [is undone](bugs/tr-47-ca-went-back-to-retired-keys.md). Its cases with a grace period and with a chain that has run out are gone. TR-47 and TR-48 have new ones |
| The script of STO-58 | Its author only | Stricter: it also judges processor time |

### What the documents promise less than in 0.2

| Page | Then | Now |
| --- | --- | --- |
| Promise 2 | Three kinds of revocation | A revoked key is a fourth |
| Promise 4 | The ladder's bounds held for every flow, with one more step after false timeouts | A quiet flow's knock adds one or two round trips, and a swamped host takes two steps |
| Promise 4 | A revoked link's return took "a running replica" | It takes one at each end that listed it, and a way from there to the sender or receiver |
| Promise 5 | Busy within 1 s | 1.3 s for a whole set, which the protocol's page already said |
| Promise 5 | One core's empty answer was never final | It can be, for segments that are registered with it alone. Its useless segments no longer can |
| endpoint.md | `close` left no unknown, in about 0.5 s | Not for what the application took and left unanswered, nor on long paths if all goodbyes are lost. It takes up to 4.5 s |
| endpoint.md | After a crash, only what left before the successor opened was unknown | Also what left up to a one-way delay later, after a forgotten session, or before a standby on another machine was heard of |
| gateway.md | With no reply, asking was safe 2 s after the timeout | 2 s after `deadline`, or after the timeout counted from the request's arrival |
| gateway.md | The timeout ran from the arrival | From the earliest possible arrival, after a stall or in a long pipeline |
| gateway.md | 2xx meant acknowledged, and a silent instance was tried again | The application must also take the whole body, and be reached in half of the time left. The second try needs 0.5 s |
| gateway.md | No byte was written after `Tessa-Deadline` | The kernel may still send what was written, and a hypervisor must count its stops |
| gateway.md | One line for each message and refusal, and no unknown at a planned stop | Lines can repeat or be missing, as in the known issues. Unreadable heads get one line a second. A request that crosses an idle connection's close has no reply |
| gateway.md | Any `Sec-Fetch-Site` was refused | `none` is served |

Most of these say what 0.2 did without saying so. The knock, the swamped host's step, the longer `close`, the standby and the earliest arrival are costs of fixes.

## From f5a2d216 to 07c59fe9

An independent model reader, who wrote none of it, read the changed and deleted tests, scripts and checker rules. Tests that were only added were not judged.

### Weaker

| Change | What was lost, and what became of it |
| --- | --- |
| OP-49's script takes the step that a refusal names | The ban had to be kept with no step, which [no safe rule can do](deposits.md). A silent restore still fails it. That `pull` works afterwards had gone unjudged: **restored** |
| KN-4's expected failure passes, but starves only the worker | With the whole process stopped from 550 ms on, it still fails. **Restored** as `known_issue_a_replica_says_busy_in_time_although_it_is_not_run…` |
| `slow_turn.rs` became `door.rs` | Stricter in its fault, a worker that hangs, and in allowing no second reply. But it waits 20 s for a reply. Only the simulator and the lab now hold the 1 s |
| STO-19's script is unchanged, but a lone core answers | No registration goes unanswered for long, so it misses the fix. **Restored** in the simulator with disks that hang: `registrations_that_have_long_had_no_answer_resume_promptly`. It asserts that the pause has reached its limit |
| So are STO-67, STO-74 and `a_replica_that_keeps_stalling_still_answers_in_part` | The lone core's own answer is partial, so no source need be waited out. **Restored** for pauses as `…still_does_without_a_core_that_only_says_busy`, which asserts a retry. STO-74's ban has no such test. Both scripts held once with that core on 0.3 |
| `after_new_keys_a_tenth_of_the_routes…` | Replicas say busy where they hung. That case is **restored** as `after_new_keys_replicas_that_hang…`, with its 8 s. Its old limit of 10 lookups fails: there are 14, as [the window is larger by design](emergency-rollover.md). The limit is now 14, which is looser; a second reader agrees that it follows from rounds of 13 |
| "No reply in 2 s" is judged at the asker's socket | It no longer counts the host's own queue and verification, and gives each of a lookup's questions its own 2 s. A late reply passes if the asker looks later still. A silent replica is caught as before, and its own 1 s is unchanged. Kept, as the rule is about replicas. Counts from before and after cannot be compared |
| The lab counts a path as renewed if it expires within the grace | A new excuse, though a sound one. With no grace it covers only paths that expire within 3 s of the TRC's start |
| TR-42's expected failure passes with a roster | An easier case and no fix: it played a relay of 0.2, which is no longer a peer. A relay that has missed the roster is not played. Not restored |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| `a_backup_from_before_a_theft_is_restored` | Stricter: the restore must be refused, and no stolen key be left after it. Every earlier check stands |
| The seeded orders after a total loss | Stricter ledger. Their operator repeats lost acts unprompted, so only the test beside them shows that he is told |
| TR-29's two tests, the repaired link's, and a flood's retention | Stricter: expected failures that must pass, with the same or more asked |
| Replicas that are cut off | Stricter: 5 s, where it waited for their connections to end |
| The gateway's pace | Stricter: no old limit changed, and the burst is 200 for 100. GW-97 and GW-98 must hold |
| The audit copy, the simulated disk, `heap.rs`, TR-48, the underlay's agreement, the grace period in `store.rs` | As strict. Audit lines must also parse |
| The map: two tests in `stuck_beacons.rs` | Stricter: a path for every way, in the same time or less |
| `a_refusal_by_policy_ends_soon…`, and the refusal that names a member without the map | As strict, under a new contract: each asks for one exact reason, in the same time |
| CLI-91c waits for the log line | As strict: the reset is timed before that wait |

### Bugs that were open at 07c59fe9, and had no test

| Bug | Expected failure | It shows |
| --- | --- | --- |
| GW-98 | `known_issue_nor_has_a_third_that_takes_several_timeouts` | 2,622 of 3,000 refused, with 1,000 workers |
| TR-29 | `known_issue_a_revocation_takes_second_links_below_two_dead_cores` | News stops for one of four pairs of cuts |
| OP-49 | `tests/system/restores/test_total_loss_undoes_no_trust_reset_while_neighbours_restart.py` | The ban is lost. There is an alarm, but no refusal names the step |
| OP-94 | `tests/system/restores/test_restored_router_stops_once_a_replica_is_back.py` | The router runs on the replaced key, also once its replica is back |

## From 07c59fe9 to 3f7987a8

An independent model reader, who wrote none of it, read a part of the changes. Nobody else has checked the repairs.

- **Read:** the hunks that change existing Rust tests under `crates/*/tests/`, in control's trust tests, the lab's report and link tests, and the gateway's trials;
  also the checker's `judge/`, `findings.rs` and `sketch.rs`. Hunks that only add a test were mostly skipped.
- **Not read:** the move of `repro/` to `tests/system/`, tests inside source files, the checker's `delivery/` and its `Tally`, the lab's simulator, and `audit/`.

| Change | Verdict |
| --- | --- |
| Seed 4,007,522 left the hardest tangles | Weaker. It passes, and is **restored** |
| `a_host_with_many_false_timeouts…` plays 2,400 ticks for 1,400 | A fault test's workload changed, so that each flow loses a message. The old length was not tried |
| `paths_obeys_a_policy…` cuts for 8 s, where it was 4 | A fault's timing changed. It waits 4 s for the refusal, where it was 5. Kept |
| A report without a machine is no longer refused | It claims no promise and exits with 1. Four promises' breaks become undecided, even between machines that reported |
| The examples' tests no longer send answers from strangers | The contract changed: an answer comes in the reply |
| The trials take any deadline up to a stored message's as named | Looser, for stored messages alone |
| The rest of what was read | As strict, or stricter |

### Expected failures

Seven workloads took any miss, or any that included theirs. Each now names its figures with a ceiling, and must reach all other targets on every seed.
Six more tests now tell their symptom from a worse one: in `forbidden.rs`, `knocks.rs`, `restarts.rs`, `reach.rs`, `rollover.rs` and the audit copy's.

| Still too loose then (the next section has what is left) | Measured |
| --- | --- |
| Four of those workloads are ignored as slow, so CI plays none of them | The stampede refuses 1,385 |
| `kn_2_…` and `kn_7_…` have no ceiling | 10 and 172 routes |
| Nor has `known_issue_a_revocation_takes_second_links…` | One pair of cuts in four |
| Nor has `no_flow_returns_to_one_of_several_hostile_links` | 2.4 s |
| Three tests in the engine's `policy.rs` take any failed equality | |
| KN-4's takes no reply at all, and CLI-24's any loss | |
| PAY-9's system test also excuses wrong and late answers, though its twin does not | |
| OP-41's also excuses lost messages | All 897 acknowledged, the slowest in 4.07 s |
| OP-18's excuses any number of failures | |

STO-74 and STO-76 had no test that reached them. Their own files name the ones added since.

## From 8ea35f13 to a7a53d6d

An independent model reader, who wrote none of it, read each hunk that changes an existing test, trial, harness or checker, also inside source files.
New tests were not judged, unless they are expected to fail. `crates/check`, `audit/` and `.ci/` are unchanged.
**This reading does not cover 3f7987a8 to 8ea35f13,** nor what the last one left out. Nobody else has checked the repairs.

### Weaker, or easier

| Change | What was lost, and what became of it |
| --- | --- |
| DR-3c's stand-in sends nginx's page | An easier case. The old one, a bare 400, is now asserted to be a rejection. So a server with another page [still rejects payments](bugs/dr-3c-refusal-by-a-400.md) that no application saw |
| EP-1's test had to pass, and is expected to fail again | Its fix was [reverted](bugs/ep-1-reload-on-a-full-line.md). The test is as at 8ea35f13 |
| So is CO-3's | Its fix made full lines suffer (WS-6). The test is as at 8ea35f13 |
| VH-5's first case must hold | It runs only with `--full`, so CI has it only in the simulator. The case of one member is expected to fail |
| `known_issue_a_moved_log_sends_its_stored_messages` is gone | Its successors need the operator's word. The seeded trials void held messages before they look for files that are left over |
| The tests of a moved log start the receiver earlier | Easier, and a [recorded cost](bugs/wg-1-resend-asked-too-few.md): a younger log vouches for nothing |
| The trials judge a round by its try's deadline, if that is earlier | Stricter on a false `not_sent`. Looser on a try after a DELETE, since the sender's own log names the try. **Bounded** since: a round may pass its try by 1 s |
| `…with_no_preferred_path_asks_for_more…` became two tests that must pass | Stricter on what leaves, but neither counts the requests for paths, of which one was allowed |
| A refusal that names a member without the map | It was asserted to be final, and now that senders wait. Its time is the same, and the promise changed with it |

### As strict, or stricter

| Change | Verdict |
| --- | --- |
| Expected failures that only lost their mark | Stricter. Two in `policy/` also no longer wait for a full route first |
| A repeat's deadline on a failing disk | As strict, in two tests: a verdict that was told never becomes `not_sent`, and a deadline that cannot be recorded gets none |
| An address's revocation ends its earlier grants | Stricter: also those that are dated later, unless they succeed it |
| AD-2's runbook revokes by address | Stricter: a timer must be refused, and a successor must pay |
| `--new-log`, `--successor`, `--take-over`, further gateways' own logs, and the order in the tests of `place.rs` | They take a step that a new refusal asks for, and judge as before |
| The mesh's tests prove both ends, and two helpers clear a host's notes of other logs | Set-up only |

### Expected failures

Each was read, but for the last few below. These now also fail CI for something worse than their symptom. Limits on real processes are wide, so that a busy machine meets them.

| Test | It also fails if | Measured |
| --- | --- | --- |
| The seeds in which a flow returns to a hostile link | There are over three returns, or one comes after 3 s (10 s, with cut spares). The trial stopped at the first return, and so skipped the other flows and the bound on delays | One flow in each, after 2.4 and 4.2 s |
| RT-24, RT-26 on real processes | A message is lost, doubled, damaged or astray, a quarter do not arrive, or returns reach a fifth of the messages | All arrive |
| FO-29 | An outcome is false. Its twin has the ceiling | |
| KN-2 | A fifth of the routes have no path | 10 of 324 |
| KN-7 | A tenth have no path at all, or any is short after 40 s of calm | 172 of 266 are short, and none after 20 s of calm. **One has no path,** which the test had hidden |
| OP-41 | An outcome is false, half of the messages fail, or no later one passes | None fails |
| EP-4 | The saved files and the outcomes disagree in number, a file is damaged, or none crosses in 50 s | |
| AS-3 | The late payment is doubled or `not_sent`. Its twin judges every outcome | |
| RC-1, VH-5, WN-1, OR-7 | An outcome is false, or a payment doubled. WN-1 also if half of them fail | WN-1: 1 of 662 |
| OR-2, OR-3 | The payer learns a wrong verdict; the payment is doubled, or has no line or three | |
| OT-7 | A gateway can no longer pay | |
| CLI-24 | What came is not the stream's beginning. This one was compiled and not run | |

| Still too loose | Why it stays |
| --- | --- |
| **CI skips every test that needs an earlier release,** also OR-7's and OP-18's | Nothing builds one for it |
| Four workloads are ignored as slow | As before |
| A system test that is expected to fail may pass unnoticed | RT-24, RT-26, EP-4 and OP-41 show only in some runs |
| OP-18's excuses any number of failures | No 0.1 was at hand to try a limit with |
| KN-4's takes no reply at all, and FO-41's a link that is never used again | Not done |
| CLI-24's takes any loss, and KN-7's, VH-5's and OT-7's any count | The first depends on the kernel's buffers. The next two are near their worst already, and the last varies by run |
| EP-1's and those of WS-2 to WS-4 judge only their symptom, at any size | They came at the end of this reading |
| Those of CO-3, WS-5 to WS-7 and VN-2 | They came later still, and **were not read** |
| A released message that is booked again: the judge stops at "decided twice" | Its outcome is asserted first |
| KN-13's ends at the first lookup that has the dead link | Its twin runs the same checks to their end |

OR-2's own set-up, which has 4 s, failed once in 14 runs, on a heavily overloaded machine. That would fail CI.

# Tests that changed before 0.5

A model tester who wrote none of them held each against its form at b8d33ca1.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_bad_day` | Its expected failure is `failover_1s`, where it was `busy_when_overloaded` | **Weaker in one promise, and stricter in another.** Busy replies must now hold. Failover had to, and may now break by any amount. Nor does the test notice when all holds, as it did in 3 runs of 3. It has since lost its mark, so every promise must hold |
| `after_new_keys_replicas_that_hang_are_asked_for_few_routes` | Its successor has no bound on lookups, where it had 14 | **Weaker.** It has since been put back word for word |
| `between_two_groups_no_outcome_is_false…` | A leader whose clock is an hour behind no longer stores a short try | It hides no wrong answer. With that case put back, 3 of 10,000 seeds failed, each only because a message still waited for its deadline, an hour ahead. But no trial has that case now |
| `one_nat_leaves_room_for_another_and_keeps_what_it_has` | Became `in_a_full_table_the_largest_holder_gives_way`, and a test of subnets | As strict, under a rule that has changed. A binding can now be lost, and the test names the only one that may be. A newcomer's place, a changed port and the end of a lease are still checked |

## Tests that timed a disk or a cold start

Their limits and assertions are unchanged, as a second model has checked. None of them now times a revocation with a real disk's syncs in its way, or from a cold lab. [The rates and causes](calm-by-cause.md#tests-that-failed-on-a-loaded-machine) have an entry.

| Test | Change | What it no longer shows |
| --- | --- | --- |
| `test_lone_replica_holds_up_no_new_session` | The gateway's log is on a tmpfs | That the machine's disk syncs within 2 s |
| Those in `revocations.rs` that use `SMALL` | The lab is in memory, and has answered one lookup before the test begins | The same, and that a network's very first lookup and payment fit 2 s together |

## Batches that wait

`however_much_is_offered_all_that_can_be_is_decided_and_soon` had ten members that were each offered four times what they could decide. It passed only while the line served them in strict turn. With the mended line one had a queue of 1.5 s,
which the rule allows on purpose: a slow member holds up no other. The ten now share a gateway that is the limit, and their rate is judged as a sum. The 90% and the 200 ms are unchanged. A second model finds it **weaker:** the old case passed before, and would now fail, and no member's own rate is judged. No outcome is at stake.

## With the sender's second reading

| Test | Change | Why it is as strict |
| --- | --- | --- |
| Those on `failover/carrier.py` | Their gateways keep their logs in memory, since a stalled disk had payments refused | Load, limits and verdicts are the same. A reply with no `networks` still fails, and now shows its words |
| `two_spares_share_the_load_of_a_trunk` | No longer expected to fail | Stricter |
| `a_carrier_that_claims_a_queue_is_left_all_the_same` | Its body is a function that another test shares | The same cases and limit |

# A second reading of all that changed between b8d33ca1 and c9315115

A model that wrote none of it read each changed or removed test, in `tests/system`, the crates' `tests` and their sources, with the harness, the judges of `record/`, and the trials of groups.
It only read the Rust ones. It did not read the other trials' changed helpers, or the tests that are new.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_bad_day` | Its mark came back, and excused any break of `failover_1s` | **Was weaker, and is mended.** It excuses one flow that uses a failed link again, which is what two runs have shown. A second break, a late message or another promise is WORSE. Five made-up reports got the right verdicts; the workload itself was not played |
| `test_outcomes_stay_true_while_disks_go_back` | Its 90 s to settle began only once every key had been asked for | **Was weaker, and is mended.** They count from the start again. Six strained runs took 1 to 62 s |
| `between_two_groups_no_outcome_is_false…` | Keys have 200 s to settle, and had 100. A stored message need not be delivered if it has an `after`, even when its lead was acknowledged, or if it goes to a peer without calls | **Weaker, and not mended.** Those two kinds are new, but the 200 s apply to all. Outcomes are judged as before |
| `after_new_keys_a_route_has_enough_paths_before_its_own_refill` | Became `while_the_cores_refill_a_route_makes_up_its_paths…`, whose replicas answer where they were busy | **Weaker, and not mended.** No test now has a route reach 20 paths while its replicas are busy |
| `after_new_keys_few_routes_are_looked_up_at_first…` | Became two, with no bound on the first second's lookups at busy replicas, where it was an eighth of the routes | Weaker, under a rule that has changed. Hung replicas keep their bound, and all routes still get paths within 2 s |
| `however_much_is_offered…` in `backlog.rs` | [Above](#batches-that-wait) | **Weaker than its first form, and not mended.** b8d33ca1 had no batches. Its third case should also judge each member's share, since the sum passes if one is starved |
| Those in `revocations.rs` | A warm lab in memory | Weaker only as the table above says |
| The report's page, in `reports.rs` and `text_stays_text_on_the_page` | Two charts for three, and only the planted script is looked for | As strict. The map is now a script, which `tests/system/map` drives |
| A full log, in `retention.rs` and `voids.rs` | The index is kept from the disk | As strict, since only then is there a bound on keys |
| `a_stall_or_stolen_cores_harm_a_machine…` | Counts messages apart, and not whole flows | Stricter |
| `a_host_that_wakes_after_seconds…`, `a_host_at_three_times_its_capacity…`, `a_sudden_load_is_met_quickly…`, `record/truth.py` | Lower limits, or more rules | Stricter |
| NA-1, NA-2 and CO-3's stalls | New expected failures | Each has its line among the known issues |
| All others | Follow a changed signature, or check more | As strict |

## The marks of CO-3 and FL-1

`test_claiming_a_queue_holds_no_flow` and `test_full_line_is_not_blamed` now expect their one symptom, and [rule out more](bugs/dv-6-tests-that-failed-by-chance.md) than before.
The first excuses 60 payments of 1,200, where 1 to 5 have been seen. The second excuses its alarm in every run. Each has an unmarked twin in virtual time, `a_carrier_that_claims_a_queue_is_left_all_the_same` and `full_lines_are_not_taken_for_lossy_ones`.
In six strained runs no payment crossed the carrier, and at least 59% passed the full lines, where a quarter must.
One flaw was mended: two probes with `OPTIONS`, which have no key, would have counted as a payment that was booked twice.

## Testers' scripts that changed as they were taken in

Only their set-ups did, so that a busy machine cannot fail them. `test_probe_of_a_thin_line_refuses_no_payment` waits for 40 payments in a row to pass, where it demanded that of the first.
`test_lab_check_passes_no_history_with_a_broken_promise` plays up to five runs to get a sound history. `test_many_small_payers_use_all_three_lines` is written from a tester's scenario.

# Tests that changed with the fixes after c9315115

The same model read these, and held the testers' scripts against the forms in which they were taken in.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_redirect_leaves_no_payment_unknown`, which is gone; the 301 of `test_outage_behind_a_real_proxy_costs_time`; 405, 407 and 426 in `gateway_tls`; `each_answer_means_what_its_arbiter_lets_it` and the network tests of statuses | They demanded `not_sent`, and now demand `unknown` | As strict, under a safer rule. It costs those payments their outcome, as the changelog says. A 307 has only the unit test now, and a 308 none |
| Those that `settle` a key `not_sent`, or force one | They repeat the command for up to 75 s, or wait first | As strict, since it is now refused while an offer may be alive |
| Those on `Machine`, and the record with snapshots | Their logs cannot reach a witness | As strict: they still test the rule for a rollback that nobody notices |
| Four of RB-2's, which were expected to fail | They have witnesses, and no mark | Stricter. Of the four cases, only one is still played without a witness, and is expected to fail |
| Those that delete a log, or run a lost one | They also delete `had-log`, or keep the folder from noting a log's end | As strict. The new refusals would otherwise end them before their verdict |
| `judge_ledger`, for one key and two names | An address got 422 after a name. That was taken back with its rule | As at b8d33ca1 |
| `test_root_holder_counts_after_its_certificate_ends` | Both other holders vote before the cut | As strict. [Refusing is right](bugs/mv-1-a-move-fails-behind-a-cut.md) in the case that it leaves out (MV-1) |
| `a_stored_message_outlasts_the_void_of_a_lost_later_try` | A directed case for a pinned seed | As strict |
| `test_tables_work_at_their_full_size`, which is new | Expected to fail in its payments, with all else ruled out | Its limit on a revocation fell from 8 s to 5. **It no longer runs `doctor`** |
| The testers' scripts for GA-3, DV-3, OA-6, PX-2 and SV-6 | They check more | Stricter |
| Twelve heavy ones of theirs | They run only with `--full` | Their sizes and limits are unchanged |
| `test_restart_keeps_stored_messages_oldest_first` | CI stores 1,500 messages, and `--full` the 5,000 | The limit of 1,024 is unchanged, and the old fault would still exceed it |

`a_members_only_link_is_used_two_seconds_after_it_stops_flapping` failed 3 runs of 48. Its limit is now 3 s, which is weaker, and the 2 s are an expected failure among the system tests ([OP-6](bugs/op-6-needed-link-held.md#still-open-22-s)).

A model that had written none of them read the last changes. With the leases gone, `spreading.rs` allows 70 and 270 store messages for each host, where it allowed 20. `spares.rs` counts no loss above the share. Both follow the new rules.
US-1's case of a key by address through a second gateway, at one instance with no ledger, has no test of its own. TC-4's tests excuse the repeat's 422, and nothing else.

## With the fixes for SV-9, TC-5 and the operator's `rejected`

Their author changed these, and nobody else has checked them yet.

| Test | Change | Strictness |
| --- | --- | --- |
| `known_issue_a_replica_asks_at_once_for_all_of_20_000_pieces_that_it_lacks` | Replaced by two in which the neighbour answers | It demanded one `want` for 20,000. They demand that 80,000 are held, with no time passing |
| `test_receiver_that_went_back_past_its_upgrade_voids_no_booked_key` | Its reboot mounts a new `/dev/shm` | Nearer to a reboot. Deleting the notes alone still gives the old answer |
| `test_operators_rejection_names_the_operator`, `replies_are_as_described` | They repeat `rejected` until the offer has run out | Their checks are unchanged |
