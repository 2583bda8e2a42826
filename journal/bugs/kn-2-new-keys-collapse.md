# KN-2: New keys collapse a starved network (open)

- **Found by** the project's own records.
- **Showed as** `transit-rollover.yaml` getting worse to its end. Replicas kept 16 of 32 cores busy while half of all
  messages were refused, and checked only 10 to 60 signatures a second each.
- **Cause.** The first paths need more processor time than the messages leave. These rules add to it,
  since they take waiting for failure. That they are what keeps the machine full is a guess, which the runs below do not bear out:
  - Once reports were 2 s old, each core dialled and asked all 60 cores of the other domains, and members hedged from core to core.
    That aged the reports further, and a link without a fresh report is left out of answers.
  - Hosts and replicas left servers that were only slow, for others with cold caches. Standbys took over from speakers that were only late.
  - The budget never slowed the refill: its least turn, 16 segments in 250 ms, is twice the rate that the refill is meant to have.
- **Tried.** A process knows its strain, which is how late it has lately been run. Those rules now [go by it](../../docs/reference/protocol/new-keys.md#on-a-starved-machine).
  In 10 s of overload a core's speaker had dialled 53 times; with the rule for reports, 10 times in 12 s (one run each).
- **Cost.** On a starved machine a server that is really dead is left up to 4 s later, cores that have lost each other give partial
  answers for longer, and the usual sets return later.
- **Test.** `the_refill_yields_on_a_starved_machine_and_ends_after_it` pauses the simulator's replicas in turns, and fails without the strain.
  So do `a_starved_asker_is_more_patient_but_not_after_one_stall` and `a_starved_dialler_takes_a_late_answer_for_no_silent_route`.
  The rules for reports have no such test. Pauses cost no processor time, so they
  start no such loop: a test of the questions between cores passed either way, and was dropped.

## At full size

`transit-rollover.yaml`, seed 1, on 32 quiet cores, the two commits in turn. 5e9e27d has these rules and many other changes, and a stricter checker.

| | Refused | Unknown | `failover_1s` broken | `busy_when_overloaded` broken | Failed in the last 3.5 s |
| --- | --- | --- | --- | --- | --- |
| 93bb1d1 | 92,669; 13,225; 10,752 | 19,336; 2,758; 9 | 10,870; 41; 5 | 1,002; 332; 278 | 0; 0; 0 |
| 5e9e27d | 676,069; 582,055; 656,260 | 114,226; 45,067; 43,100 | 87,413; 65,747; 67,678 | 72,720; 43,392; 35,336 | 123,742; 108,072; 127,561 |

**So payments flow again by the end on 93bb1d1, and not on 5e9e27d.** That code was worse before any key is replaced:
in the first 16 s its hosts use 8.2 cores for 6.8, and the mean delay is 184 to 222 ms for 70 to 84. Over a run they send 2.9 to 3.2 million
probes, for 1.2 to 1.7. Without these rules a138049 refused 721,203 and 136,444, on another machine. Whether the rules help or harm at this size is not known.

## What had become worse

Found by giving hosts and replicas different builds in one lab, by switching changes off one at a time, and by profiles.

| Cause | Showed as | Now |
| --- | --- | --- |
| Two replicas of a CA replaced each other's roster for ever | No recovery | Fixed: [TR-28](tr-28-rosters-replaced-for-ever.md) |
| Every peering link and far connection carried each piece of trust news | In the small form, members' speakers took 0.35 cores in a rollover for 0.17, and cores' 0.99 for 0.73 | They carry one offer, of a TRC or decision: about 0.24 and 0.85. Other news takes up to a round, 25 s, past a member without replicas |
| All peers were dialled at once after a restart | `bad-day.yaml` broke `busy_when_overloaded` about 1,500 times in two runs | One every 2 s. One run held, on another machine |
| Each host read and verified its whole folder when a replica saved a TRC there | 1.7 s of 80 hosts' time in two rollovers | 0.85 s. A TRC that the host holds is only noted |
| The sender | With the same replicas, the hosts of 93bb1d1 had a third of the timeouts | See [KN-4](kn-4-overload-ends-unknown.md) |

Tests: `a_spare_way_carries_only_urgent_news_and_is_asked_for_what_follows`, `a_restarted_member_dials_its_many_peers_one_by_one`,
`a_stamp_names_the_added_trcs_only_if_nothing_else_has_changed`.

`transit-rollover.yaml` on 32 cores, one run a row. Each group had a machine of its own. The first run met cold memory, and a busy host.

| Replicas | Hosts | Refused | Unknown | Failed in the last 2 s |
| --- | --- | --- | --- | --- |
| 32c2058 less a few commits, so without TR-28's fix | The same | 1,752,301 | 256,064 | 108,945 |
| That, with no strain | The same | 746,114 | 40,152 | 71,997 |
| That, also with nothing done about stale or parted cores | The same, with no handshake held | 429,577 | 48,494 | 26,380 |
| As in the first row | 93bb1d1 | 81,470 | 21,086 | 0 |
| As in the third | 93bb1d1 | 38,621 | 2,999 | 0 |
| bcca5cc with the hosts' folder mended; seeds 1 and 2 | The same | 333,729; 244,016 | 36,919; 36,982 | 2,161; 737 |
| That, with no strain | The same | 521,848 | 54,608 | 55,726 |
| d20b81a, with the mended sender; seeds 1 and 2 | The same | 57,521; 78,108 | 2,901; 1,738 | 0; 0 |

**The rules of strain stay,** on thin evidence: seed 1 of bcca5cc with and without them, and the small form, where four runs with them refused 2,434 to 10,133,
and three without them 817, 11,278 and 11,580.

On d20b81a no message failed from 14 s after the new keys on, but `failover_1s` broke 14 and 604 times, and `busy_when_overloaded` 3,335 and 2,446.
Three runs of `rollover.yaml`, seed 1, refused 643, 1,294 and 52, left none unknown, and had one late reply each.

On bcca5cc with the hosts' folder mended, `flood.yaml` held with no flow short of paths at time 0 (see [KN-7](kn-7-short-of-paths.md)). `rollover.yaml` refused 494, left none unknown, and had
two late replies. `transit-stampede.yaml` broke `failover_1s` on three flows, the first with 1,062 ms (KN-5, open). `a_cut_with_a_stampede_keeps_the_second` is expected to fail. It
models the likely cause, starved routers, and has no lookups. Waits of up to 130 ms at each link kept the second, and 150 ms did not.

**Still open.** `kn_2_new_paths_come_before_the_old_ones_end_on_a_starved_machine` is expected to fail.

## Why each message failed

Every process counted its events by the second, in `transit-rollover.yaml`, seed 1, on 89070e8. The machine has about 13 cores to spare.

| Seconds after the TRC | What happened | Rule at fault | Now |
| --- | --- | --- | --- |
| 0 to 10 | Hosts got their chains. Each of 18 CAs flooded its own few, and a member's speaker took about 300 messages | A rollover was many pieces of news, and each had everything judged again | It is [one](../../docs/reference/protocol/trust.md) |
| 1 to 3 | Second CAs issued about a third of the chains again, as later runs counted | A late CA was taken for dead | Its turn grows with the strain |
| 1 to 8 | A tenth of the hosts' time, in the small form, went into reading their folders again | Three replicas saved one TRC, and a draft or a second saving counted as a change. Each replica parsed every domain's TRCs for that | Neither does |
| 3 to 10 | 13,000 authorities lapsed. Hellos to hosts without a chain were lost, senders were swamped and refused, and what had left ended **unknown** | A peer had 2 s to renew from when *this* host had the chains | The 2 s run from the domain's last renewal, within the same 6 s |
| From 9 | 31,000 routes had no path, since their lookups had only just begun to succeed | None: promise 3 ends old paths | Open |
| From 15 | The refill served routes with over 20 paths first | One queue, by time | Short routes go first |

One run a row, on 32 cores of one type. The last column is the seconds for which the machine's cores waited for their host, in the whole series.

| Build | Refused | Unknown | `failover_1s` | `busy_when_overloaded` | Waited |
| --- | --- | --- | --- | --- | --- |
| 89070e8, twice, with the older checker | 327,316; 231,247 | 31,470; 17,961 | 50,505; 36,032 | 32,444; 18,975 | 84 |
| The rules for sessions and folders | About 41,000 | About 1,800 | Not kept | Not kept | 66 |
| Also one piece of news, which decisions that were signed again still cut short | 27,860 | 2 | 3,743 | 745 | 66 |
| 66da2da | 48,815 | 872 | 7,821 | 1,852 | 158 |

The last two rows differ in the machine too, so whether the stricter gathering gained or lost is not known.
`rollover.yaml` refused 88 and 1,052 on those two builds, with none unknown and failover held.

- **Still open.** On `transit.topo` the chains take 6 s to spread, and first paths come 8 to 16 s after the TRC. They take about 330,000 checks at
  hosts and as many at replicas, so the cut at 12 s meets flows that have no path. In both scenarios 40,000 to 53,000 flows have under 20 paths at the end.
- **Cost.** A rollover reaches other members about 0.2 s later, and up to 2 s if a member gets no chain. While hosts still renew, a replaced key
  counts for more of its 6 s.
- **Not built.** Making 20 paths of the few segments at hand would mend the count of four routes in five, in the simulator. It adds no way round
  a failure, and its work would fall just where a cut must be survived.
- **Tests.** `a_replaced_key_waits_while_other_hosts_of_its_domain_still_get_theirs`, `a_rollover_is_offered_in_one_piece_once_its_last_chain_has_come`,
  `a_starved_ca_gives_the_one_before_it_longer`, `a_trc_that_is_being_saved_again_is_no_change`, `a_new_trc_is_kept_without_reading_those_of_other_domains`,
  `after_new_keys_routes_that_are_short_of_paths_are_refilled_before_those_that_lack_none`.

## Since release 0.3

A planned rollover [signs nothing at once](../planned-rollover.md). For one with no grace, see [the second profile](../emergency-rollover.md).

## A small form

Take `tessa lab topology --networks 72 --domains 4 --neighbours 25 --cores 36 --endpoints 3000` for the topology of
`transit-rollover.yaml`, with 8,000 messages and 40 lookups a second, on a machine of 5 or 6 cores. `taskset` on a larger one misleads:
batching goes by the whole machine's idle time, so the routers took 1.3 or 3.9 cores, as the neighbours happened to be busy or not. We fed it
the idle time of the lab's own cores. On 5 cores d20b81a, which has the mended sender too, then refused 163 and 93bb1d1 219. Neither left any unknown (one run each).

## What failed

- **Patience and a yielding refill alone** did not end the collapse: 1,015,249 refused in one run.
- **A rest after each batch of signature checks,** in proportion to the strain, changed nothing that one run shows (694,835 refused).
  Signatures are under a tenth of a starved speaker's time.
