# Whether a test fails without its fix

Release 0.1 (16f9847) had eight ways to give a wrong answer, and nine by which one party could stop the others. Each fix came
with a test, but most of those use 0.2's API and had never run on 0.1. So we ran them there, in one of two ways:

- **Binary:** today's test against 0.1's program, with `TESSA_UNDER_TEST=PATH cargo test --test network NAME`.
- **Ported:** the test copied into a checkout of 16f9847, less its assertions on what 0.1 lacks. The simulators got a
  record of each link's sessions and the fault "withhold". No product code was changed.

A failure counts only if it is the symptom, and not a missing option or alarm.

| Fault of 0.1 | Test | How | On 16f9847 |
| --- | --- | --- | --- |
| A tunnel transfer that was cut short looks whole | `a_transfer_that_was_cut_short_is_a_reset_however_the_tunnel_ends` | Binary | A clean end after SIGTERM |
| Delivery after the deadline | `a_packet_that_a_link_held_back_is_not_delivered_late…`, `a_message_that_waited_for_a_stalled_application…` | Ported | Both hand it over 2 s after |
| Probes cross a forbidden network | `no_probe_follows_up_a_loss_on_a_path_that_is_forbidden_by_now` † | Ported | They cross |
| `send` hides "unknown"; `recv` repeats names | `send_tells_unknown_from_not_sent`; `recv_repeats_no_name_after_its_inbox_was_emptied` | Ported; binary | Exit 1; `000001` twice |
| A false "no path" on one core's word | `one_cores_word_that_there_is_nothing_is_not_believed` | Ported | A final "none exists" |
| The same, in seed 9095527 | `tessa lab simulate --seed 9095527` | Binary | It breaks. **No script does,** see below |
| A segment is not registered (seed 9148661) | `a_segment_that_came_just_before_a_restart_is_registered_soon_after_it` † | Ported | Not registered |
| A link whose ends disagree carries traffic | `a_link_whose_ends_disagree_on_its_type_gives_no_path` †; both of `link_types.rs` | Binary; ported | Still a path after 10 s |
| A backup trusts a replaced key again | `a_register_from_a_backup_certifies_no_replaced_key_and_raises_an_alarm` | Ported | Both keys are trusted |
| A stolen folder survives | `no_stolen_folder_survives_its_runbook`, `revocations.rs` | **Neither** | 0.1 has no `export` or `revoke` to run |
| Sessions outlive their authority | `a_session_ends_with_the_grant_of_either_host`, `a_session_ends_when_either_members_key_loses_trust` | Ported | Delivered until the test ends |
| A core makes all trust a domain | `no_core_makes_others_trust_a_domain_and_an_admission_can_be_withdrawn` | Binary | Others trust it within 3 s |
| Abandoned messages block an endpoint | `abandoned_messages_hold_up_nobody` | Ported | The payment waits |
| One open message blocks its session, and one reader a tunnel | `one_unanswered_message_does_not_block_its_session`; `one_client_that_stops_reading_does_not_freeze_many_busy_ones` | Ported; binary | Some fail; frozen for over 3 s |
| Unproven callers lock members out | `callers_that_prove_nothing_neither_displace_a_member_nor_keep_one_out`; `idle_connections_keep_no_host_out_and_raise_an_alarm` | Ported | The member is closed; a host gets no path |
| A forged "busy" or notice defeats failover | Both of `forgery.rs` | Ported | "Not sent"; both notices are believed |
| A neighbour's slow BFD blinds us | `a_cut_link_is_withdrawn_in_time_whatever_one_ends_bfd_intervals` | Binary | Still up after 3 s |
| Bundles ignore a link's `mtu` | `a_line_that_drops_what_is_over_its_mtu_loses_no_payment` † | Binary | 0 of 2,945 arrive |
| An absent address stops a router | `a_link_whose_address_is_absent_stops_no_other_and_joins_when_it_appears` | Binary | Its other link stays down |
| Withdrawals have no limit in bytes | `withdrawals_are_limited_by_size_for_each_member` | Ported | None is refused |
| A neighbour's `0xC0` has no limit | `control_traffic_from_a_neighbour_keeps_its_class_only_within_a_share`, `control_traffic_is_held_to_the_mtu_too` | Ported | 8 MB keep it; no "too big" |
| One EMSGSIZE ends segmentation | `a_route_that_is_narrow_for_a_while_does_not_end_segmentation` | Ported, with a receiver that has GRO | It stays off |
| Routers and replicas share a user | `routers_and_replicas_share_neither_a_user_nor_a_folder` | Read: it only reads the units | Both say `User=tessa` |

† Written for this table. One member's taking all 100,000 sessions, and a host's taking a TRC on its replica's word, have tests
(`the_member_with_most_sessions_gives_way`, `a_host_takes_no_domain_on_its_replicas_word`) that need 0.2's API throughout, and were not run on 0.1.

## What that found

**Three tests passed on the code that they were meant to catch.**

| Test | Why it passed |
| --- | --- |
| `no_probe_crosses_a_network_once_it_is_forbidden` | 0.1 followed up a loss only once more than eight routes had lost something. The test had one. Its successor has 40 |
| `a_restarted_member_does_not_put_off_registering_what_its_core_lacks` | Not traced. Its successor does what the seed did: the member itself restarts just after a beacon has come |
| `a_core_whose_last_segment_has_been_dropped_is_not_taken_for_unreachable` | Not traced, and it has no successor. Three scripts of the seed's story, with about 200 timings, all passed on 0.1 too |

So for seed 9095527 we have a cause from reading its trace, a rule against that cause, and no test that tells the two releases apart.
That the seed passes today proves nothing, since it plays differently.

Three more failed for the wrong reason: two on an alarm's text before they came to the symptom, and one on a key of the
scenario. The first two now assert the symptom first, and the third has a successor that uses a firewall.

`isolation.rs` also plays the symptoms that had been tested only in virtual time against real processes: a replaced key in an open session,
and abandoned and unanswered messages. One of them was still there: see [renewing-sessions.md](renewing-sessions.md).

## A test that fails on a starved machine

`test_claiming_a_queue_holds_no_flow` failed once in CI: 1 of 1,200 payments crossed the lying carrier after 2 s. It is no more frequent than before.
The builds ran side by side, 12 to 18 copies on eight cores, at a load of 150 to 370 on 32:

| Build | Failed | Payments that crossed |
| --- | --- | --- |
| a3610eef | 7 of 45 | 1 to 4 |
| 07363d2c, that CI's | 4 of 33 | 2 to 4 |
| 49fd117a | 3 of 27 | 3 to 5 |
| The same, with [no probes on a full line](measuring-links.md#probes-filled-a-thin-line) | 1 of 27 | 3 |

In 30 more runs of a3610eef that listed each crossing, the flow always left the carrier within ten payments. Three runs returned to it later, once each and for under 0.1 s, at 2.0, 4.3 and 13.8 s.
Of five such payments that were printed, four had taken the sound carrier first.

A trace has since shown the cause. With no stall it failed none of 42 runs, and with the payee stopped for 60 to 200 ms each second, 10 of 10. One overdue ack makes the sound path failing, at a cost of 1.1.
The carrier that loses half costs 0.5, since losses at a reported queue do not add up, and so the first step of a search goes there. Barring it [harmed lines that really are full](bugs/co-3-carrier-claimed-a-queue.md).
`test_stalls_of_the_payee_send_no_flow_back_to_a_claimed_queue` pins it. It has [since been mended](sender-second-reading.md), as has the full line below.

## A test that small buffers broke

Once the tests ran with Debian's socket buffers, `test_stuttering_host_has_nothing_refused` failed in CI. Ten copies of each build ran side by side, twice:

| Runs that had payments refused, of 20 | 208 KiB | Large buffers, as the test had always had |
| --- | --- | --- |
| a3610eef | 12 | 0 |
| 42514b70 | 11 | 0 |

So it is PU-6, and not the new sender. The test keeps its large buffers, and a twin with small ones is an expected failure.

## A full line that is blamed now and then

`test_full_line_is_not_blamed` failed in a CI of 42514b70, and then in 1 of 48 runs beside a3610eef, which failed none of 48. That is too few to tell whether it is new.
My guess was that a host [among queues](among-queues.md) has too few probes to clear a link that it suspects. That was wrong: b8d33ca1 failed 4 of 90, and in the two that were traced all 812 probes were paid for.

A link is convicted for a while in 26 runs of 42. A burst that moves onto a line whose last notice has lapsed overflows it, and goes overdue before the next notice comes. Those losses have no excuse, and a later notice does not take them back.
Clearing the link takes up to 62 acks on a path that is full, and that path gets no trial while the one in use is in doubt. b64ebf9e failed none of 40, which is too few to call it mended. The test is unchanged.
