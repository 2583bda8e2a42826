# WL-2: A trunk's cut starves hosts, and load changed speakers (open in part)

- **Found by** a model tester, with the workload `trunk-stampede` at full size.
- **Showed as** up to 1,640 breaks of the second at 60,000 messages a second. In bad runs nearly every core changed its speaker, and answers went stale.
- **Cause.** A speaker counted its worker's late turns as stalls, and gave way to a sibling that was steady only because it was idle. Before that, the link state makes all routes combine and verify at once, which starves hosts on a full machine.
- **Fix.** Only the door's stalls count. The door ranks with routers and does no heavy work, so load alone does not stall it.
- **Tried, and undone.** A pause after "busy" that grows with the lookup's age. It delayed lookups that a replica had told to come back soon, which three tests forbid, and the runs below show no gain from it.
- **Measured,** in turn on 32 cores, with both changes. The one collapse was on the old build, but three runs do not prove a cure.

  | | Breaks of the second | Refused | Lookups told busy |
  | --- | --- | --- | --- |
  | 4f7809c1 | 2,363; 14; 8 | 4,009; 0; 0 | 26,438; 536; 114 |
  | With both | 31; 49; 5 | 39; 82; 0 | 358; 220; 174 |

- **Test.** `a_speaker_whose_worker_is_late_does_not_give_way_to_an_idle_sibling`.

## The second fix: bound what feeds on itself

- **Retries.** An application's lookups had no window, so a stampede that met busy servers was repeated whole, three times a second. Retries now share the window that routes have.
  Their least pause grows with the number of tries, and not with age as in the attempt above, so a first retry still comes when the replica says.
- **Link news.** Routes heard of a cut within 4 s however short of processor their host was. A starved host now takes up to 20 s for those that still have a path.
- **Cost.** On such a host a route can be without a spare for that long. A sender that needs one still gets it at once.
- **Tests.** `lookups_that_are_told_busy_are_retried_a_few_at_a_time_and_ever_less_often` and `on_a_starved_host_only_routes_without_a_path_keep_their_pace`. Both failed without the fix.
- **Measured,** in turn on 32 quiet cores, 28 to 30 of which were busy. The later build has other changes too. No message was lost, doubled or unknown.

  | | Breaks of the second | Refused | Slowest, ms | Lookups told busy | Lookups that the first cut caused |
  | --- | --- | --- | --- | --- | --- |
  | 4f7809c1 | 5,311; 92; 11 | 6,501; 170; 0 | 4,057; 1,862; 1,489 | 275,900; 790; 299 | 3,598; 4,105; 4,225 |
  | abdb5372 | 66; 3; 23 | 162; 0; 0 | 1,974; 1,084; 1,547 | 564; 275; 143 | 2,977; 3,059; 2,608 |

- **Left.** No run collapsed, but each still broke the second. Replicas' own work after a link state is spread no more than before. At rest the lab also takes about one core more than it did, which was not traced.
