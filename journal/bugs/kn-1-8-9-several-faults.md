# KN-1, KN-8, KN-9: Several faults at once can still break the second (open)

- **Found by** the project's own records.
- **Showed as** a flow on a hostile link for up to 1.9 s in `bad-day.yaml` (KN-1), and as breaks among three hostile links (KN-8) or dead routers (KN-9).
- **Fixed in part** by [shared evidence](../shared-evidence.md), [KN-10](kn-10-false-timeouts.md), [FO-22](fo-22-knocks-took-the-second.md)
  and [FO-23](fo-23-a-dead-routers-other-links.md). In the runs below no flow used a failed link for over 0.7 s.

At 490dd77 with counters added, one run each on 32 cores. Nothing was refused or unknown.

| Run | Longest delay, ms | Broken |
| --- | --- | --- |
| `peak-cut.yaml --rate 500000`, seeds 1 to 3 | 621, 631, 555 | Nothing |
| `bad-day.yaml`, seeds 2, 4 and 5 | 898, 775, 912 | Nothing |
| Seed 1 | 1,979 | `failover_1s` once, at the paused router |
| Seed 3 | 1,119 | `failover_1s` once, as all replicas restart |
| Seed 6 | 819 | `busy_when_overloaded` twice: a replica said busy after 2.1 s |

Release 0.2 held on seeds 1 to 3, with up to 980 ms. Neither late message is traced. The first was tried after 4, 155 and 322 ms, and then not until 1,929 ms.
The second first left after 902 ms, probably behind a knock that met the restart's surge.

Of 20,000 new seeds each, from 4,000,000:

| Trial | Broke | How, of the eight that are shown |
| --- | --- | --- |
| `Tangle` | 10 | Seven flows used a hostile link 1.1 to 3.4 s after a loss on it, and one message was late |
| `Routers` | 12 | One message took 1,080 ms, and seven missed only the ladder's bound, by up to 66 ms |

These are not traced, so it is not shown that no sender could have known.

- **Tests,** expected to fail: `no_message_is_late_among_three_hostile_links`, `no_flow_returns_to_one_of_several_hostile_links`,
  `no_message_is_late_among_three_dead_routers`, `three_dead_routers_never_cost_more_than_the_ladders_bound`. The breaks at full size have no small form.
