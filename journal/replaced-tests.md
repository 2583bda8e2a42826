# The gateway's tests that changed since 0.3

They assumed that two POSTs are two messages, or that time makes a "no" final. Their author wrote this list; nobody else has checked it yet.
The earlier forms are at 63e5cc97. In every test and script, a payment now has a key of its own; that alone is not listed.

## In `tests/network/gateway`

| Old | New | Why |
| --- | --- | --- |
| `nothing_is_posted_once_asking_the_receiver_is_safe` | `nothing_is_posted_after_its_time_and_every_unknown_settles` | The limit is the reply's `deadline` and 2 s, in place of `ask_after`. Stricter: all 401 keys must also settle, truly |
| `a_request_that_outlives_its_timeout_in_a_stalled_gateway…`, `nothing_that_a_client_sends_later_restarts_the_timeout…` | `…outlives_its_deadline…`, `…moves_its_deadline…` | The same steps with `deadline`. **Less is promised:** a `timeout` runs from when the gateway reads the request. A client that gives up voids the key, as in GW-24 |
| `each_request_behind_a_slow_one_is_dated_by_its_own_arrival` | `a_request_that_waits_behind_a_slow_one_is_not_sent_once_it_is_voided…` | The same reason |
| `no_connection_is_kept_on_which_its_client_would_post_again…`, `a_client_that_would_post_again_has_a_byte…` | `a_repeat_joins_the_first_request…`, and the scripts of GW-53, GW-90 and PAY-1 | The rules on `User-Agent` are gone. A repeat is harmless from any client |
| `a_2xx_counts_only_once_the_application_has_the_whole_body` | The same, by `wait=0` and GET | The unread body's POST would wait for 42 s |
| `a_message_that_waits_for_its_turn_is_not_posted_once_its_sender_is_revoked` | It counts the POSTs that are open at the revocation, in place of 256 | An application that has not answered yet is given fewer |
| `the_next_instance_is_tried_only_after_not_sent` | The payment that gets a 500 has a timeout of 3 s | Its reply now waits until 2 s after that |
| Three tests of a stop expected 503 | 507. One names a receiver in place of `to=nobody` | A refusal is no outcome |
| `each_message_has_one_line_at_each_end_even_after_a_crash` | `each_try_has_one_line_at_each_end…` | It judges the log and the copy. The line of a message that was under way at a kill must have the receiver's networks, but no longer two `paths` |
| `known_issue_a_senders_line_has_its_networks_after_a_power_cut` | The same test | Nothing is kept in `/dev/shm`, so a kill shows what a power cut would |
| `a_refused_request_has_its_line…`, `a_head_that_cannot_be_read_and_a_packed_body…` | `a_refused_request_is_counted…` | Refusals are counted, exactly, and have no line. The statuses are the same |
| `no_message_moves_while_the_audit_file_cannot_be_written` | `a_copy_that_cannot_be_written_raises_an_alarm…`, and the script of PAY-7 | The file is a copy. That nothing moves without its record is asked of the log, at both ends |
| `a_rotation_that_a_second_start_and_a_crash_interrupt…` | The same name | One line a key over both files. The crash follows a reply, since an open key's line is tested above |
| `a_line_names_the_networks_of_attempts_that_were_declined` | The same name | The first instance's application answers 429. A gateway with no application is no longer offered the message |
| `python_pays_java_across_a_cut_and_a_restart_of_the_receiver`, and its twin | `…_once_across_a_cut_and_a_crash_of_each_gateway` | Stricter: both gateways are killed, each with a payment in doubt. The receiving example is not killed any more |
| `python_takes_only_what_it_books_or_waits_for`, and its twin | `…_goes_by_its_own_payments_status`, `…_keeps_a_ledger` | The steps on `.payments-sent` and on sending again are gone with those; the gateway refuses the correction. New: voids, encodings, reports of several payments, the answer's shape |
| The unit tests of GW-15, GW-25, GW-26 and GW-19, which went with their code | The scripts of GW-15 and GW-26, and `a_silent_instance_is_tried_again…` | The same promises, on real processes. After a hung disk the sender answers 507, not 503 |

## In `repro/` and `audit/`

| Script | Change | Why |
| --- | --- | --- |
| GW-24a, 24b, 24c, 50, 59 | The client voids the key where it used to wait for 2 s. The void's outcome must be final and true. The outage hits that one connection, so that the void gets through | DELETE replaces `ask_after`. 24c, 50 and 59 were expected to fail, and now hold |
| GW-38 | Every second payment has a deadline, and must not be late. All are voided, and each void and reply must be true | The same |
| GW-2a | It gives a deadline in place of a timeout | A pause before the request is read now delays a timeout |
| GW-2a, 2b, 17b | Each round pauses at the next 40 or 50 readings of the clock, where all took the first | With a log, the message moves after those |
| MSG-90 | Its control sends small files | No message lacks a key |
| GW-5c | The outcome must settle and agree with the ledger. Still nothing may be booked late | No `ask_after` |
| AS-3 | The key is also voided, and must settle truly | Stricter |
| AS-3b, GW-17c | Still judge lateness, and are still expected to fail. AS-3c and GW-17d play the same faults and judge the outcome | No gateway can prevent that lateness |
| AS-1 | The log is on the failing volume too, and must have every line | Stricter |
| GW-35 | The gateway must answer 507, and run on | A refusal is no outcome |
| GW-37 | It reads the log. Every delivered payment must have networks, and settle | Stricter |
| GW-48 | The correction must be refused under the old name, and be settled under a new one | It was expected to fail, and now holds |
| `repro/record/check.py` | It reads the log. A gateway's reply may come 2 s after the deadline, not 1 s. An `unknown` may have a final line | The reply waits for a late answer, and the gateway settles afterwards |
| `gateways_keep_time` | The same 2 s. The reply's `deadline` stands for `ask_after` | The same |
| `audit_files_are_whole` | It reads the log, and asks for one copy of each final line. A refusal has none | The log is the record |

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
| `repro/record/check.py` | It took null networks in any audit line, and status 143 from any program | Tightened: only in the line of a sender that crashed, and only from `recv` |
| `neither_a_dead_link_nor_a_new_speaker…` | It left out the peering link, from 9c69f82 to 27c70c5 | As in 93bb1d1 |
| `a_dead_peering_link_leaves_the_segments…` | Deleted with the fix that it tested | The script of STO-13a shows the bug |
| `ways_past_the_cores_outlast_a_restart_of_each…` | Its successor restarts all replicas at once, but 20 s later | Restored beside it |
| `only_a_later_decision_changes_one…` | Two more subjects gave its seeds other stories | It plays both sets |
| `repro/record/check.py` | It no longer judges a failover while a changed policy is in force | Kept: that policy may forbid the only way round. It skips also where it does not |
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
