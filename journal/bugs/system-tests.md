# The system test of each bug

Older entries name these tests by their bug's id. [One harness](../system-tests.md) tells of the move.

| Id | Test in `tests/system/` |
| --- | --- |
| AS-1 | [gateway_log/test_failed_sync_loses_no_audit_line.py](../../tests/system/gateway_log/test_failed_sync_loses_no_audit_line.py) |
| AS-3 | [deadlines/test_suspended_receiver_delivers_nothing_late.py](../../tests/system/deadlines/test_suspended_receiver_delivers_nothing_late.py) |
| AS-3b | [deadlines/test_stop_that_no_clock_counts_delivers_nothing_late.py](../../tests/system/deadlines/test_stop_that_no_clock_counts_delivers_nothing_late.py) |
| AS-3c | [outcomes/test_true_after_a_stop_that_no_clock_counts.py](../../tests/system/outcomes/test_true_after_a_stop_that_no_clock_counts.py) |
| AS-4 | [replicas/test_restart_after_a_failed_sync_serves_only_what_is_saved.py](../../tests/system/replicas/test_restart_after_a_failed_sync_serves_only_what_is_saved.py) |
| CLI-2 | [tunnel/test_restart_never_splices_two_connections.py](../../tests/system/tunnel/test_restart_never_splices_two_connections.py) |
| CLI-3a | [tunnel/test_carries_on_with_an_unwritable_log.py](../../tests/system/tunnel/test_carries_on_with_an_unwritable_log.py) |
| CLI-3b | [files/test_recv_does_not_abort_when_its_output_fails.py](../../tests/system/files/test_recv_does_not_abort_when_its_output_fails.py) |
| CLI-5 | [tunnel/test_busy_line_resets_nothing.py](../../tests/system/tunnel/test_busy_line_resets_nothing.py) |
| CLI-6 | [tunnel/test_client_is_reset_once_the_far_end_gives_up.py](../../tests/system/tunnel/test_client_is_reset_once_the_far_end_gives_up.py) |
| CLI-7 | [tunnel/test_connections_past_the_limit_wait.py](../../tests/system/tunnel/test_connections_past_the_limit_wait.py) |
| CLI-8 | [files/test_exit_code_of_send_gives_the_outcome_without_output.py](../../tests/system/files/test_exit_code_of_send_gives_the_outcome_without_output.py) |
| CLI-9 | [tunnel/test_lost_credit_stalls_no_connection.py](../../tests/system/tunnel/test_lost_credit_stalls_no_connection.py) |
| CLI-10 | [tunnel/test_resets_at_a_stop_overtake_data.py](../../tests/system/tunnel/test_resets_at_a_stop_overtake_data.py) |
| CLI-11 | [tunnel/test_new_connection_outlasts_a_short_outage.py](../../tests/system/tunnel/test_new_connection_outlasts_a_short_outage.py) |
| CLI-11b | [tunnel/test_new_connection_outlasts_a_planned_stop.py](../../tests/system/tunnel/test_new_connection_outlasts_a_planned_stop.py) |
| CLI-14 | [tunnel/test_carries_on_while_its_log_is_not_read.py](../../tests/system/tunnel/test_carries_on_while_its_log_is_not_read.py) |
| CLI-16 | [tunnel/test_open_connections_keep_their_pace_at_the_file_limit.py](../../tests/system/tunnel/test_open_connections_keep_their_pace_at_the_file_limit.py) |
| CLI-19 | [tunnel/test_second_address_of_the_server_is_tried.py](../../tests/system/tunnel/test_second_address_of_the_server_is_tried.py) |
| CLI-22 | [tunnel/test_late_half_close_keeps_a_whole_answer.py](../../tests/system/tunnel/test_late_half_close_keeps_a_whole_answer.py) |
| CLI-23 | [tunnel/test_reset_that_meets_a_half_close_stays_a_reset.py](../../tests/system/tunnel/test_reset_that_meets_a_half_close_stays_a_reset.py) |
| CLI-24a | [tunnel/test_steady_reader_gets_all_before_a_reset.py](../../tests/system/tunnel/test_steady_reader_gets_all_before_a_reset.py) |
| CLI-24b | [tunnel/test_slow_reader_gets_all_before_a_reset.py](../../tests/system/tunnel/test_slow_reader_gets_all_before_a_reset.py) |
| CLI-25 | [tunnel/test_stalled_reader_gets_a_finished_answer.py](../../tests/system/tunnel/test_stalled_reader_gets_a_finished_answer.py) |
| CLI-35 | [tunnel/test_data_before_an_early_reset_reaches_the_server.py](../../tests/system/tunnel/test_data_before_an_early_reset_reaches_the_server.py) |
| CLI-36 | [files/test_recv_moves_waiting_lines_to_standard_error.py](../../tests/system/files/test_recv_moves_waiting_lines_to_standard_error.py) |
| CLI-37 | [files/test_recv_keeps_the_line_that_a_full_disk_cuts.py](../../tests/system/files/test_recv_keeps_the_line_that_a_full_disk_cuts.py) |
| CLI-38 | [files/test_recv_waits_for_a_non_blocking_pipe.py](../../tests/system/files/test_recv_waits_for_a_non_blocking_pipe.py) |
| CLI-90 | [policy/test_own_acl_never_lifts_an_inherited_denial.py](../../tests/system/policy/test_own_acl_never_lifts_an_inherited_denial.py) |
| CLI-91 | [policy/test_download_obeys_its_fetcher.py](../../tests/system/policy/test_download_obeys_its_fetcher.py) |
| CLI-91b | [policy/test_reloads_and_restarts_bind_both_directions.py](../../tests/system/policy/test_reloads_and_restarts_bind_both_directions.py) |
| CLI-91c | [policy/test_stream_is_reset_if_its_far_end_cannot_be_told.py](../../tests/system/policy/test_stream_is_reset_if_its_far_end_cannot_be_told.py) |
| FO-25a | [failover/test_line_that_comes_back_longer_is_used.py](../../tests/system/failover/test_line_that_comes_back_longer_is_used.py) |
| FO-25b | [failover/test_every_peer_is_paid_on_lines_that_became_longer.py](../../tests/system/failover/test_every_peer_is_paid_on_lines_that_became_longer.py) |
| FO-26 | [failover/test_restarted_receiver_is_found_among_silent_ones.py](../../tests/system/failover/test_restarted_receiver_is_found_among_silent_ones.py) |
| FO-27 | [failover/test_reroute_is_not_taken_for_a_queue.py](../../tests/system/failover/test_reroute_is_not_taken_for_a_queue.py) |
| FO-28 | [failover/test_longer_line_to_others_delays_no_failover.py](../../tests/system/failover/test_longer_line_to_others_delays_no_failover.py) |
| FO-29 | [messages/test_every_sender_gets_a_share_of_a_full_line.py](../../tests/system/messages/test_every_sender_gets_a_share_of_a_full_line.py) |
| FO-32 | [failover/test_stall_does_not_hide_a_longer_line.py](../../tests/system/failover/test_stall_does_not_hide_a_longer_line.py) |
| FO-88 | [messages/test_stuttering_host_has_nothing_refused.py](../../tests/system/messages/test_stuttering_host_has_nothing_refused.py) |
| FO-89 | [messages/test_line_with_a_short_queue_refuses_its_excess.py](../../tests/system/messages/test_line_with_a_short_queue_refuses_its_excess.py) |
| GW-2a | [deadlines/test_paused_sender_keeps_the_deadline.py](../../tests/system/deadlines/test_paused_sender_keeps_the_deadline.py) |
| GW-2b | [deadlines/test_paused_receiver_keeps_the_deadline.py](../../tests/system/deadlines/test_paused_receiver_keeps_the_deadline.py) |
| GW-4 | [gateway_log/test_gateway_outlives_its_standard_error.py](../../tests/system/gateway_log/test_gateway_outlives_its_standard_error.py) |
| GW-5a | [examples/test_answer_is_not_booked_as_a_payment.py](../../tests/system/examples/test_answer_is_not_booked_as_a_payment.py) |
| GW-5c | [examples/test_nothing_is_booked_after_the_deadline.py](../../tests/system/examples/test_nothing_is_booked_after_the_deadline.py) |
| GW-15 | [gateway_log/test_slow_or_hung_disk_holds_nobody_up.py](../../tests/system/gateway_log/test_slow_or_hung_disk_holds_nobody_up.py) |
| GW-17a | [deadlines/test_queued_bytes_do_not_arrive_late.py](../../tests/system/deadlines/test_queued_bytes_do_not_arrive_late.py) |
| GW-17b | [deadlines/test_no_write_follows_a_pause.py](../../tests/system/deadlines/test_no_write_follows_a_pause.py) |
| GW-17c | [deadlines/test_request_does_not_trickle_out_of_a_paused_gateway.py](../../tests/system/deadlines/test_request_does_not_trickle_out_of_a_paused_gateway.py) |
| GW-17d | [outcomes/test_true_of_a_request_that_trickled_out.py](../../tests/system/outcomes/test_true_of_a_request_that_trickled_out.py) |
| GW-20 | [gateway_log/test_stalled_reader_of_standard_error_stops_no_delivery.py](../../tests/system/gateway_log/test_stalled_reader_of_standard_error_stops_no_delivery.py) |
| GW-24a | [outcomes/test_void_stops_a_request_whose_client_has_closed.py](../../tests/system/outcomes/test_void_stops_a_request_whose_client_has_closed.py) |
| GW-24b | [outcomes/test_void_stops_a_request_held_up_with_its_handshake.py](../../tests/system/outcomes/test_void_stops_a_request_held_up_with_its_handshake.py) |
| GW-24c | [outcomes/test_void_stops_a_request_whose_connection_stays_open.py](../../tests/system/outcomes/test_void_stops_a_request_whose_connection_stays_open.py) |
| GW-26 | gateway_log/test_append_only_audit_file_outlasts_a_full_disk.py |
| GW-34 | [gateway_load/test_steady_pipeline_is_not_timed_out.py](../../tests/system/gateway_load/test_steady_pipeline_is_not_timed_out.py) |
| GW-35 | [gateway_log/test_file_size_limit_gives_a_refusal.py](../../tests/system/gateway_log/test_file_size_limit_gives_a_refusal.py) |
| GW-36 | [outcomes/test_planned_stop_gives_a_pipeline_every_reply.py](../../tests/system/outcomes/test_planned_stop_gives_a_pipeline_every_reply.py) |
| GW-37 | [gateway_log/test_kill_on_a_hung_disk_loses_no_networks.py](../../tests/system/gateway_log/test_kill_on_a_hung_disk_loses_no_networks.py) |
| GW-38 | [deadlines/test_pipelined_batch_is_not_paid_late.py](../../tests/system/deadlines/test_pipelined_batch_is_not_paid_late.py) |
| GW-39 | [gateway_load/test_lost_client_does_not_hold_up_a_restart.py](../../tests/system/gateway_load/test_lost_client_does_not_hold_up_a_restart.py) |
| GW-48 | [examples/test_payer_reports_its_own_answer.py](../../tests/system/examples/test_payer_reports_its_own_answer.py) |
| GW-50 | [outcomes/test_voids_stop_the_tail_of_a_distant_batch.py](../../tests/system/outcomes/test_voids_stop_the_tail_of_a_distant_batch.py) |
| GW-53 | [outcomes/test_silent_repeat_pays_once.py](../../tests/system/outcomes/test_silent_repeat_pays_once.py) |
| GW-59 | [outcomes/test_void_stops_a_request_behind_a_full_window.py](../../tests/system/outcomes/test_void_stops_a_request_behind_a_full_window.py) |
| GW-88 | [policy/test_payments_leave_a_failed_path_that_both_ends_allow.py](../../tests/system/policy/test_payments_leave_a_failed_path_that_both_ends_allow.py) |
| GW-89 | [failover/test_own_outage_is_not_blamed_on_a_link.py](../../tests/system/failover/test_own_outage_is_not_blamed_on_a_link.py) |
| GW-90 | [outcomes/test_silent_repeat_is_not_told_not_sent.py](../../tests/system/outcomes/test_silent_repeat_is_not_told_not_sent.py) |
| GW-91a | [gateway_load/test_overloaded_application_leaves_few_unknown.py](../../tests/system/gateway_load/test_overloaded_application_leaves_few_unknown.py) |
| GW-91b | [gateway_load/test_payments_recover_from_a_stalled_application.py](../../tests/system/gateway_load/test_payments_recover_from_a_stalled_application.py) |
| GW-92 | [gateway_load/test_idle_connections_give_way_to_new_clients.py](../../tests/system/gateway_load/test_idle_connections_give_way_to_new_clients.py) |
| GW-93 | [gateway_load/test_slow_application_with_many_workers_gets_all.py](../../tests/system/gateway_load/test_slow_application_with_many_workers_gets_all.py) |
| GW-97 | [gateway_load/test_slow_application_is_not_handed_a_whole_batch.py](../../tests/system/gateway_load/test_slow_application_is_not_handed_a_whole_batch.py) |
| GW-98 | [gateway_load/test_slow_answers_have_no_quick_ones_refused.py](../../tests/system/gateway_load/test_slow_answers_have_no_quick_ones_refused.py) |
| GW-99 | [gateway_log/test_restored_log_outlasts_a_power_cut.py](../../tests/system/gateway_log/test_restored_log_outlasts_a_power_cut.py) |
| KN-14 | [failover/test_repaired_link_is_used_without_replicas.py](../../tests/system/failover/test_repaired_link_is_used_without_replicas.py) |
| KN-18 | gateway_log/test_kill_keeps_the_paths_of_the_last_payments.py |
| MSG-16a | [messages/test_standby_with_a_floating_address_gets_no_second_copy.py](../../tests/system/messages/test_standby_with_a_floating_address_gets_no_second_copy.py) |
| MSG-16b | [messages/test_standby_behind_a_load_balancer_gets_no_second_copy.py](../../tests/system/messages/test_standby_behind_a_load_balancer_gets_no_second_copy.py) |
| MSG-24 | [messages/test_paused_sender_still_knocks.py](../../tests/system/messages/test_paused_sender_still_knocks.py) |
| MSG-26 | [revocation/test_reaches_a_host_whose_clock_keeps_stepping.py](../../tests/system/revocation/test_reaches_a_host_whose_clock_keeps_stepping.py) |
| MSG-88 | [policy/test_goodbyes_obey_a_new_policy.py](../../tests/system/policy/test_goodbyes_obey_a_new_policy.py) |
| MSG-90 | [gateway_load/test_waiting_files_do_not_slow_other_payments.py](../../tests/system/gateway_load/test_waiting_files_do_not_slow_other_payments.py) |
| NM-1 | [names/test_former_owner_is_not_paid_as_links_return.py](../../tests/system/names/test_former_owner_is_not_paid_as_links_return.py) |
| NM-2 | [names/test_former_owner_is_not_paid_as_a_partition_ends.py](../../tests/system/names/test_former_owner_is_not_paid_as_a_partition_ends.py) |
| NM-3 | [names/test_former_owner_is_not_paid_by_a_host_without_replicas.py](../../tests/system/names/test_former_owner_is_not_paid_by_a_host_without_replicas.py) |
| NM-4 | [names/test_former_owner_is_not_paid_from_behind_dead_replicas.py](../../tests/system/names/test_former_owner_is_not_paid_from_behind_dead_replicas.py) |
| OP-1 | [replicas/test_running_host_follows_replaced_replicas.py](../../tests/system/replicas/test_running_host_follows_replaced_replicas.py) |
| OP-4 | [restores/test_pull_saves_the_revocations_of_hosts.py](../../tests/system/restores/test_pull_saves_the_revocations_of_hosts.py) |
| OP-5 | [certificates/test_export_never_deletes_the_members_keys.py](../../tests/system/certificates/test_export_never_deletes_the_members_keys.py) |
| OP-6a | [failover/test_flapping_link_is_used_after_a_cut_further_up.py](../../tests/system/failover/test_flapping_link_is_used_after_a_cut_further_up.py) |
| OP-6b | [failover/test_flapping_link_is_used_after_a_ban.py](../../tests/system/failover/test_flapping_link_is_used_after_a_ban.py) |
| OP-8 | [certificates/test_ca_on_a_standby_renews.py](../../tests/system/certificates/test_ca_on_a_standby_renews.py) |
| OP-10a | [reloads/test_host_takes_up_a_topology_after_half_a_copy.py](../../tests/system/reloads/test_host_takes_up_a_topology_after_half_a_copy.py) |
| OP-10b | [reloads/test_host_takes_up_a_grant_after_half_a_copy.py](../../tests/system/reloads/test_host_takes_up_a_grant_after_half_a_copy.py) |
| OP-11 | [health/test_rolling_restart_on_health_loses_nothing.py](../../tests/system/health/test_rolling_restart_on_health_loses_nothing.py) |
| OP-12a | [health/test_cut_further_up_raises_an_alarm.py](../../tests/system/health/test_cut_further_up_raises_an_alarm.py) |
| OP-12b | [health/test_wrong_forwarding_key_raises_an_alarm.py](../../tests/system/health/test_wrong_forwarding_key_raises_an_alarm.py) |
| OP-14 | [health/test_doctor_finds_damaged_keys.py](../../tests/system/health/test_doctor_finds_damaged_keys.py) |
| OP-15 | [health/test_doctor_names_a_silent_neighbour.py](../../tests/system/health/test_doctor_names_a_silent_neighbour.py) |
| OP-16a | [reloads/test_replica_refuses_a_wrong_trust_file_whole.py](../../tests/system/reloads/test_replica_refuses_a_wrong_trust_file_whole.py) |
| OP-16b | [reloads/test_wrong_isd_as_is_refused_by_all.py](../../tests/system/reloads/test_wrong_isd_as_is_refused_by_all.py) |
| OP-18 | None, since [that upgrade is no longer supported](op-18-upgrade-from-0-1.md) |
| OP-19 | [certificates/test_pki_commands_sync_what_they_write.py](../../tests/system/certificates/test_pki_commands_sync_what_they_write.py) |
| OP-20 | [reloads/test_another_members_keys_are_refused.py](../../tests/system/reloads/test_another_members_keys_are_refused.py) |
| OP-21 | [reloads/test_no_setting_is_ignored.py](../../tests/system/reloads/test_no_setting_is_ignored.py) |
| OP-25 | [reloads/test_children_of_a_former_core_get_paths.py](../../tests/system/reloads/test_children_of_a_former_core_get_paths.py) |
| OP-26 | [reloads/test_changed_link_type_leaves_no_dead_path.py](../../tests/system/reloads/test_changed_link_type_leaves_no_dead_path.py) |
| OP-27 | [health/test_replica_outside_dispatched_ports_is_named.py](../../tests/system/health/test_replica_outside_dispatched_ports_is_named.py) |
| OP-28 | [health/test_smaller_mtu_at_the_parent_works_or_is_named.py](../../tests/system/health/test_smaller_mtu_at_the_parent_works_or_is_named.py) |
| OP-29 | [certificates/test_rollover_signs_no_damaged_ban.py](../../tests/system/certificates/test_rollover_signs_no_damaged_ban.py) |
| OP-30 | [health/test_doctor_does_not_take_a_router_for_a_replica.py](../../tests/system/health/test_doctor_does_not_take_a_router_for_a_replica.py) |
| OP-31 | [revocation/test_is_not_held_up_by_grants.py](../../tests/system/revocation/test_is_not_held_up_by_grants.py) |
| OP-33 | [reloads/test_running_host_of_a_former_core_pays.py](../../tests/system/reloads/test_running_host_of_a_former_core_pays.py) |
| OP-34 | [reloads/test_former_core_stops_offering_its_beacons.py](../../tests/system/reloads/test_former_core_stops_offering_its_beacons.py) |
| OP-36 | [files/test_send_as_root_leaves_a_users_folder_readable.py](../../tests/system/files/test_send_as_root_leaves_a_users_folder_readable.py) |
| OP-38 | [files/test_send_as_root_leaves_roots_folder_readable.py](../../tests/system/files/test_send_as_root_leaves_roots_folder_readable.py) |
| OP-41 | [router/test_new_forwarding_key_does_not_stall_stock_routers.py](../../tests/system/router/test_new_forwarding_key_does_not_stall_stock_routers.py) |
| OP-49 | [restores/test_total_loss_undoes_no_trust_reset.py](../../tests/system/restores/test_total_loss_undoes_no_trust_reset.py) |
| OP-49b | [restores/test_total_loss_undoes_no_trust_reset_while_neighbours_restart.py](../../tests/system/restores/test_total_loss_undoes_no_trust_reset_while_neighbours_restart.py) |
| OP-50 | [health/test_doctor_calls_no_certificate_short_before_a_new_trc.py](../../tests/system/health/test_doctor_calls_no_certificate_short_before_a_new_trc.py) |
| OP-90 | [restores/test_stolen_secrets_stay_replaced.py](../../tests/system/restores/test_stolen_secrets_stay_replaced.py) |
| OP-91 | [restores/test_unenrolment_stays.py](../../tests/system/restores/test_unenrolment_stays.py) |
| OP-92 | [restores/test_offline_retire_after_a_restore_takes_effect.py](../../tests/system/restores/test_offline_retire_after_a_restore_takes_effect.py) |
| OP-94 | [restores/test_router_refuses_replaced_secrets.py](../../tests/system/restores/test_router_refuses_replaced_secrets.py) |
| OP-94b | [restores/test_restored_router_stops_once_a_replica_is_back.py](../../tests/system/restores/test_restored_router_stops_once_a_replica_is_back.py) |
| OP-95 | [health/test_doctor_finds_a_router_that_has_just_hung.py](../../tests/system/health/test_doctor_finds_a_router_that_has_just_hung.py) |
| P-82 | [deadlines/test_gateway_without_timers_delivers_or_refuses.py](../../tests/system/deadlines/test_gateway_without_timers_delivers_or_refuses.py) |
| P-84 | [tunnel/test_server_learns_of_a_vanished_client.py](../../tests/system/tunnel/test_server_learns_of_a_vanished_client.py) |
| PAY-1 | [outcomes/test_key_posted_thrice_is_handed_over_once.py](../../tests/system/outcomes/test_key_posted_thrice_is_handed_over_once.py) |
| PAY-2 | [gateway_load/test_excess_is_refused_and_the_rest_booked.py](../../tests/system/gateway_load/test_excess_is_refused_and_the_rest_booked.py) |
| PAY-4a | [outcomes/test_crashes_with_a_ledger_leave_nothing_unknown.py](../../tests/system/outcomes/test_crashes_with_a_ledger_leave_nothing_unknown.py) |
| PAY-4b | [outcomes/test_crashes_without_a_ledger_leave_only_open_posts_unknown.py](../../tests/system/outcomes/test_crashes_without_a_ledger_leave_only_open_posts_unknown.py) |
| PAY-5 | [outcomes/test_ledger_settles_what_a_lost_log_held.py](../../tests/system/outcomes/test_ledger_settles_what_a_lost_log_held.py) |
| PAY-6 | [outcomes/test_voids_that_race_their_posts_are_true.py](../../tests/system/outcomes/test_voids_that_race_their_posts_are_true.py) |
| PAY-7 | [gateway_log/test_full_disk_refuses_new_keys_and_answers_old_ones.py](../../tests/system/gateway_log/test_full_disk_refuses_new_keys_and_answers_old_ones.py) |
| PAY-9 | [policy/test_answers_obey_both_ends_across_a_cut.py](../../tests/system/policy/test_answers_obey_both_ends_across_a_cut.py) |
| PAY-10 | [names/test_instances_share_the_load_and_outlast_a_kill.py](../../tests/system/names/test_instances_share_the_load_and_outlast_a_kill.py) |
| PAY-11 | [outcomes/test_outbox_outlasts_an_outage.py](../../tests/system/outcomes/test_outbox_outlasts_an_outage.py) |
| PAY-13 | [names/test_former_owner_is_not_paid_by_a_payer_that_was_away.py](../../tests/system/names/test_former_owner_is_not_paid_by_a_payer_that_was_away.py) |
| PAY-14 | [names/test_publications_at_once_all_hold.py](../../tests/system/names/test_publications_at_once_all_hold.py) |
| RT-1 | [router/test_link_to_a_stock_router_returns_after_a_quick_restart.py](../../tests/system/router/test_link_to_a_stock_router_returns_after_a_quick_restart.py) |
| RT-2 | [router/test_forwards_with_an_unwritable_log.py](../../tests/system/router/test_forwards_with_an_unwritable_log.py) |
| RT-6 | [router/test_dead_hosts_block_no_delivery.py](../../tests/system/router/test_dead_hosts_block_no_delivery.py) |
| RT-8 | [router/test_link_local_link_joins_when_its_device_appears.py](../../tests/system/router/test_link_local_link_joins_when_its_device_appears.py) |
| RT-9 | [router/test_wildcard_link_joins_when_its_address_appears.py](../../tests/system/router/test_wildcard_link_joins_when_its_address_appears.py) |
| RT-10 | [router/test_slow_reload_vouches_for_no_dead_link.py](../../tests/system/router/test_slow_reload_vouches_for_no_dead_link.py) |
| RT-11 | [router/test_forwards_while_its_log_is_not_read.py](../../tests/system/router/test_forwards_while_its_log_is_not_read.py) |
| RT-13 | [router/test_link_joins_once_its_address_is_free.py](../../tests/system/router/test_link_joins_once_its_address_is_free.py) |
| RT-17 | [reloads/test_router_takes_up_a_new_metrics_address.py](../../tests/system/reloads/test_router_takes_up_a_new_metrics_address.py) |
| STO-5 | [replicas/test_answers_from_memory_on_a_full_disk.py](../../tests/system/replicas/test_answers_from_memory_on_a_full_disk.py) |
| STO-6 | [lookups/test_large_answer_crosses_a_thin_line.py](../../tests/system/lookups/test_large_answer_crosses_a_thin_line.py) |
| STO-13a | [lookups/test_grpc_answers_lack_a_dead_peering_link.py](../../tests/system/lookups/test_grpc_answers_lack_a_dead_peering_link.py) |
| STO-13b | [lookups/test_paths_lack_a_dead_peering_link_of_silent_members.py](../../tests/system/lookups/test_paths_lack_a_dead_peering_link_of_silent_members.py) |
| STO-14 | [lookups/test_grpc_never_says_none_exists_at_a_cold_start.py](../../tests/system/lookups/test_grpc_never_says_none_exists_at_a_cold_start.py) |
| STO-18 | [replicas/test_grpc_connections_share_one_cache.py](../../tests/system/replicas/test_grpc_connections_share_one_cache.py) |
| STO-19 | [replicas/test_members_register_as_soon_as_a_core_recovers.py](../../tests/system/replicas/test_members_register_as_soon_as_a_core_recovers.py) |
| STO-20 | [replicas/test_many_links_to_one_neighbour_keep_their_connections.py](../../tests/system/replicas/test_many_links_to_one_neighbour_keep_their_connections.py) |
| STO-21 | [reloads/test_member_is_reached_under_a_new_isd_as.py](../../tests/system/reloads/test_member_is_reached_under_a_new_isd_as.py) |
| STO-23 | [reloads/test_removed_child_link_leaves_answers.py](../../tests/system/reloads/test_removed_child_link_leaves_answers.py) |
| STO-24 | [health/test_wrong_clock_shared_with_the_router_raises_an_alarm.py](../../tests/system/health/test_wrong_clock_shared_with_the_router_raises_an_alarm.py) |
| STO-25 | [failover/test_flow_returns_to_a_repaired_peering_link.py](../../tests/system/failover/test_flow_returns_to_a_repaired_peering_link.py) |
| STO-26 | [lookups/test_repaired_peering_link_is_found_without_the_payees_replicas.py](../../tests/system/lookups/test_repaired_peering_link_is_found_without_the_payees_replicas.py) |
| STO-27 | [lookups/test_core_on_a_third_side_is_asked.py](../../tests/system/lookups/test_core_on_a_third_side_is_asked.py) |
| STO-28 | [lookups/test_old_doubts_keep_no_lookup_on_a_dead_link.py](../../tests/system/lookups/test_old_doubts_keep_no_lookup_on_a_dead_link.py) |
| STO-33 | [lookups/test_two_silent_cores_do_not_hide_the_third.py](../../tests/system/lookups/test_two_silent_cores_do_not_hide_the_third.py) |
| STO-34 | [health/test_hung_disks_raise_an_alarm.py](../../tests/system/health/test_hung_disks_raise_an_alarm.py) |
| STO-36 | [replicas/test_reports_pass_two_dead_cores.py](../../tests/system/replicas/test_reports_pass_two_dead_cores.py) |
| STO-37 | [failover/test_repaired_link_is_used_behind_a_dead_core.py](../../tests/system/failover/test_repaired_link_is_used_behind_a_dead_core.py) |
| STO-46 | [replicas/test_greedy_connections_that_return_keep_no_host_out.py](../../tests/system/replicas/test_greedy_connections_that_return_keep_no_host_out.py) |
| STO-47 | [lookups/test_host_leaves_a_replica_that_babbles.py](../../tests/system/lookups/test_host_leaves_a_replica_that_babbles.py) |
| STO-48 | [failover/test_news_of_a_repair_passes_dead_replicas.py](../../tests/system/failover/test_news_of_a_repair_passes_dead_replicas.py) |
| STO-54 | [replicas/test_members_leave_a_cores_cut_off_speaker.py](../../tests/system/replicas/test_members_leave_a_cores_cut_off_speaker.py) |
| STO-55 | [lookups/test_paused_speaker_brings_back_no_dead_peering_link.py](../../tests/system/lookups/test_paused_speaker_brings_back_no_dead_peering_link.py) |
| STO-57 | [replicas/test_greedy_host_starves_no_renewal.py](../../tests/system/replicas/test_greedy_host_starves_no_renewal.py) |
| STO-58 | [replicas/test_connections_past_the_limit_keep_no_host_out.py](../../tests/system/replicas/test_connections_past_the_limit_keep_no_host_out.py) |
| STO-60 | [replicas/test_payments_resume_after_a_cores_long_pause.py](../../tests/system/replicas/test_payments_resume_after_a_cores_long_pause.py) |
| STO-61 | [router/test_stock_routers_link_outlasts_the_neighbours_replicas.py](../../tests/system/router/test_stock_routers_link_outlasts_the_neighbours_replicas.py) |
| STO-62 | [lookups/test_grpc_answer_has_a_repaired_link.py](../../tests/system/lookups/test_grpc_answer_has_a_repaired_link.py) |
| STO-63 | [replicas/test_limping_replica_speaks_if_the_others_are_deaf.py](../../tests/system/replicas/test_limping_replica_speaks_if_the_others_are_deaf.py) |
| STO-64 | [lookups/test_standby_serves_no_dead_peering_link.py](../../tests/system/lookups/test_standby_serves_no_dead_peering_link.py) |
| STO-65 | [lookups/test_fresh_lookup_is_answered_despite_hiccups.py](../../tests/system/lookups/test_fresh_lookup_is_answered_despite_hiccups.py) |
| STO-66 | [lookups/test_banned_core_leaves_answers_whole.py](../../tests/system/lookups/test_banned_core_leaves_answers_whole.py) |
| STO-67 | [lookups/test_partial_answer_comes_despite_short_pauses.py](../../tests/system/lookups/test_partial_answer_comes_despite_short_pauses.py) |
| STO-70 | [lookups/test_no_refusal_is_final_while_a_cores_disk_is_full.py](../../tests/system/lookups/test_no_refusal_is_final_while_a_cores_disk_is_full.py) |
| STO-71 | [lookups/test_no_refusal_is_final_as_a_core_returns.py](../../tests/system/lookups/test_no_refusal_is_final_as_a_core_returns.py) |
| STO-74 | [lookups/test_partial_answer_comes_after_a_ban.py](../../tests/system/lookups/test_partial_answer_comes_after_a_ban.py) |
| STO-79 | [policy/test_allowed_way_that_no_member_keeps_is_found.py](../../tests/system/policy/test_allowed_way_that_no_member_keeps_is_found.py) |
| STO-80 | [replicas/test_unread_grpc_replies_stay_within_the_memory_bound.py](../../tests/system/replicas/test_unread_grpc_replies_stay_within_the_memory_bound.py) |
| STO-81 | [lookups/test_fresh_lookup_bypasses_the_cache.py](../../tests/system/lookups/test_fresh_lookup_bypasses_the_cache.py) |
| STO-84 | [lookups/test_first_answer_has_the_segments_of_both_parted_cores.py](../../tests/system/lookups/test_first_answer_has_the_segments_of_both_parted_cores.py) |
| STO-90 | [replicas/test_one_of_three_is_enough_to_pay.py](../../tests/system/replicas/test_one_of_three_is_enough_to_pay.py) |
| STO-91 | [certificates/test_labs_checker_learns_new_keys_while_replicas_are_dead.py](../../tests/system/certificates/test_labs_checker_learns_new_keys_while_replicas_are_dead.py) |
| TR-2 | [revocation/test_passes_a_parent_without_replicas.py](../../tests/system/revocation/test_passes_a_parent_without_replicas.py) |
| TR-3 | [revocation/test_crosses_a_peering_link.py](../../tests/system/revocation/test_crosses_a_peering_link.py) |
| TR-4 | [revocation/test_passes_a_domain_that_has_withdrawn_its_author.py](../../tests/system/revocation/test_passes_a_domain_that_has_withdrawn_its_author.py) |
| TR-7a | [certificates/test_running_hosts_outlast_a_trust_reset.py](../../tests/system/certificates/test_running_hosts_outlast_a_trust_reset.py) |
| TR-7b | [certificates/test_running_host_heeds_a_ban_after_a_trust_reset.py](../../tests/system/certificates/test_running_host_heeds_a_ban_after_a_trust_reset.py) |
| TR-8a | [revocation/test_reaches_a_host_back_from_an_outage.py](../../tests/system/revocation/test_reaches_a_host_back_from_an_outage.py) |
| TR-8b | [revocation/test_starting_host_refuses_a_revoked_one.py](../../tests/system/revocation/test_starting_host_refuses_a_revoked_one.py) |
| TR-9 | [revocation/test_new_host_pays_no_revoked_one.py](../../tests/system/revocation/test_new_host_pays_no_revoked_one.py) |
| TR-10 | [restores/test_host_stays_revoked.py](../../tests/system/restores/test_host_stays_revoked.py) |
| TR-13 | [certificates/test_installed_domain_is_reached_through_a_parent_without_it.py](../../tests/system/certificates/test_installed_domain_is_reached_through_a_parent_without_it.py) |
| TR-14 | [health/test_expiring_trc_raises_an_alarm.py](../../tests/system/health/test_expiring_trc_raises_an_alarm.py) |
| TR-17 | [certificates/test_admitting_the_base_after_an_update_keeps_the_domain.py](../../tests/system/certificates/test_admitting_the_base_after_an_update_keeps_the_domain.py) |
| TR-18 | [revocation/test_restarted_replica_is_told_of_a_ban.py](../../tests/system/revocation/test_restarted_replica_is_told_of_a_ban.py) |
| TR-19 | [certificates/test_host_starts_without_replicas_after_a_rollover.py](../../tests/system/certificates/test_host_starts_without_replicas_after_a_rollover.py) |
| TR-21a | [revocation/test_passes_a_core_without_replicas.py](../../tests/system/revocation/test_passes_a_core_without_replicas.py) |
| TR-21b | [revocation/test_passes_the_only_core_without_replicas.py](../../tests/system/revocation/test_passes_the_only_core_without_replicas.py) |
| TR-22 | [revocation/test_cut_off_replica_does_not_vouch_for_its_news.py](../../tests/system/revocation/test_cut_off_replica_does_not_vouch_for_its_news.py) |
| TR-23 | [replicas/test_lone_replica_holds_up_no_new_session.py](../../tests/system/replicas/test_lone_replica_holds_up_no_new_session.py) |
| TR-24 | [revocation/test_host_saves_it_once_its_folder_is_writable.py](../../tests/system/revocation/test_host_saves_it_once_its_folder_is_writable.py) |
| TR-25 | [revocation/test_hosts_leave_two_cut_off_replicas.py](../../tests/system/revocation/test_hosts_leave_two_cut_off_replicas.py) |
| TR-27 | [revocation/test_outlasts_a_readmission.py](../../tests/system/revocation/test_outlasts_a_readmission.py) |
| TR-29 | [revocation/test_passes_two_cores_without_replicas.py](../../tests/system/revocation/test_passes_two_cores_without_replicas.py) |
| TR-30 | [revocation/test_banned_member_can_revoke_a_host.py](../../tests/system/revocation/test_banned_member_can_revoke_a_host.py) |
| TR-42 | [revocation/test_outlasts_a_new_enrolment.py](../../tests/system/revocation/test_outlasts_a_new_enrolment.py) |
| TR-43 | [certificates/test_keys_retired_before_a_rollover_keep_their_paths.py](../../tests/system/certificates/test_keys_retired_before_a_rollover_keep_their_paths.py) |
| TR-46 | [certificates/test_member_recovers_from_a_stolen_root_key.py](../../tests/system/certificates/test_member_recovers_from_a_stolen_root_key.py) |
| TR-48 | [certificates/test_member_recovers_from_a_stolen_ca_key.py](../../tests/system/certificates/test_member_recovers_from_a_stolen_ca_key.py) |
| TR-48b | [certificates/test_member_recovers_from_a_stolen_ca_key_while_the_ca_restarts.py](../../tests/system/certificates/test_member_recovers_from_a_stolen_ca_key_while_the_ca_restarts.py) |
| TR-49 | [restores/test_host_stays_revoked_after_a_change_of_key.py](../../tests/system/restores/test_host_stays_revoked_after_a_change_of_key.py) |
| TR-50 | [health/test_trc_ahead_of_its_start_raises_no_alarm.py](../../tests/system/health/test_trc_ahead_of_its_start_raises_no_alarm.py) |
| TR-90 | [revocation/test_reaches_a_host_without_replicas.py](../../tests/system/revocation/test_reaches_a_host_without_replicas.py) |
| TR-91 | [revocation/test_outlasts_the_revocation_of_the_members_key.py](../../tests/system/revocation/test_outlasts_the_revocation_of_the_members_key.py) |
