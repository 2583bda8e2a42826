"""The rules. Each takes a `Case` and returns its `Findings`."""

from audit.rules import delivery, failover, gateway, health, packets, replies, store, validity

SAFETY = [
    packets.packets_follow_their_header,
    store.saved_by_a_majority,
    store.saved_segments_stay,
    validity.segments_are_genuine,
    validity.listed_paths_are_sound,
    validity.expired_grants_end_sessions,
    replies.no_path_is_true,
    delivery.delivered_once_and_intact,
    delivery.never_handed_over_late,
    delivery.exit_codes_tell_the_outcome,
    delivery.messages_obey_the_policy,
    delivery.tunnels_keep_bytes,
    delivery.severed_streams_never_look_whole,
    gateway.gateways_tell_the_truth,
    gateway.outcomes_are_kept,
    gateway.applications_get_true_deadlines,
    gateway.audit_files_are_whole,
    health.nothing_crashes,
    health.memory_stays_flat,
]
"""A break always counts."""

TIMING = [
    store.stale_replicas_do_not_serve,
    store.wrong_clocks_raise_an_alarm,
    validity.replaced_keys_are_dropped,
    validity.senders_drop_replaced_keys,
    validity.revoked_keys_are_dropped,
    validity.revoked_hosts_are_shut_out,
    validity.replaced_keys_stop_paying,
    failover.messages_arrive_in_a_second,
    failover.large_messages_arrive,
    failover.traffic_leaves_failed_links,
    failover.senders_resume_with_servers,
    failover.restarted_hosts_resume_with_servers,
    failover.new_senders_get_through,
    failover.dead_links_leave_lookups,
    replies.running_replicas_reply,
    replies.busy_ends,
    replies.everything_recovers,
    delivery.senders_learn_in_time,
    delivery.tunnels_outlast_faults,
    delivery.severed_streams_are_reset,
    gateway.payments_get_through,
    gateway.gateways_keep_time,
    gateway.unknown_outcomes_settle,
    delivery.banned_members_are_shut_out,
]
"""These assume a machine with time to spare, so a break during a stall is listed apart."""
