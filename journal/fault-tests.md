# Other people's faults, as our tests

Public reports against other SCION software show what tends to break. We restated each as a trial,
and then held the list against our tests. Six had none of their own, and got one (*new*). Names are
cut to what `cargo test NAME` needs.

| Trial | Test |
| --- | --- |
| A core link is cut while every cache is warm | `a_cut_link_leaves_every_replica_near_and_far`, `a_link_cut_by_nftables` |
| The local router freezes; 30% silent loss | `a_frozen_local_router_is_left`, `every_hostile_link_is_left` |
| Two links turn hostile at once, with every path server down (*new*) | `two_links_that_turn_hostile`, `hostile_links_are_left_while_path_servers` |
| The way back is cut under a large message | `a_large_message_finishes_when_the_way_back` |
| A second path is registered after the lookup, and the first is cut | `a_sender_finds_a_segment_registered_after` |
| An overloaded router, then a real cut | `a_starved_and_flooded_router`, `an_overloaded_link_that_loses_every_keepalive` |
| A shortcut's link is cut; the link above a shortcut is cut | `in_a_tangle_and_a_cut_shortcut`, `a_dead_peering_link_reaches`, `two_children_keep_their_shortcut` |
| Link-down notices from a non-owner, and replayed | `a_notice_from_a_non_owner`, `false_and_replayed_notices` |
| A restart after expiry, with servers out of reach (*new*) | `after_a_restart_past_expiry` |
| One connection through several lifetimes (*new*) | `messages_flow_without_a_gap`, `a_host_keeps_its_paths_through_four_lifetimes` |
| A dense core mesh | `a_core_mesh_stays_within_bounds` |
| Slow disks, then a power cut | `what_slow_disks_acknowledged` |
| Thirty short beacons on one link, and one long one | `one_long_disjoint_beacon_is_kept` |
| Thousands ask for a detached member | `lookups_for_a_detached_member` |
| Long segments over narrow, lossy links | `many_long_segments_arrive_whole` |
| An answer that is late must not read as "no path" | `a_slow_source_makes_the_answer_busy`, `busy_silence_lies_and_no_path` |
| One replica hangs, one fails | `the_third_replica_answers`, `lookups_pass_lying_frozen_and_dead` |
| 40,000 combinations, with links down | `a_few_of_many_combinations` |
| Short certificates, and the CA stops | `a_second_ca_steps_in`, `a_certificate_near_or_past_its_end` |
| A member sleeps through two TRC updates | `a_member_that_missed_two_rollovers` |
| An update with no grace value; a restart during the grace period | `an_update_needs_a_grace_period`, `messages_flow_through_rollovers` |
| A root is removed where nobody sends (*new*) | `a_root_that_is_removed_where_nobody_sends` |
| A denied domain at each position; then only forbidden paths are left | `a_denied_domain_is_rejected`, `nothing_enters_a_forbidden_domain` |
| Allow-all on every shape of path (*new*); peering of every kind | `paths_between_all_pairs_match`, `in_a_tangle_and_a_cut_shortcut`, `in_a_chain_and_a_cut_peering` |
| A bad policy file is reloaded | `a_tunnel_admits_only_listed_members`, `files_that_might_allow_too_much` |
| The shortest route leaves the domain and returns | `the_fastest_route_is_not_offered` |
| Failover to a path that passes less than it announces | `a_message_survives_failover_to_a_path`, `an_oversize_packet_gets_a_short_error` |
| Truncated and mutated packets | `damaged_packets_at_any_socket`, `truncated_and_altered_packets`, `an_error_causes_no_error` |
| Forbidden path shapes with valid authenticators | `forbidden_turns_are_refused` |
| A link is added and drained, and a key rotated, under load | `a_link_is_drained_removed_and_added`, `the_forwarding_key_is_rotated` |
| Peers restart while policies are reloaded (*new*) | `reloading_while_the_peer_keeps_restarting`, `reloading_under_load` |
| A wrong port, a wrong neighbour, an expired certificate | `each_fault_is_named`, `a_certificate_near_or_past_its_end` |

Three are shortened: the router is overloaded for seconds and not five minutes, the mesh has 11 cores
and not 60, and the detached member is asked for by one host. Slow verification is stood in for by a
slow source.

The new tests passed at once, so they found nothing. Asking more of the simulator's checker did:
see [no-path.md](no-path.md).
