# SV-6: A member's 1,025th revocation had no effect

- **Found by** a model tester, on b8d33ca1. 0.4 has it too.
- **Showed as** a revoked host that went on paying, while `/health` said ok and the command blamed the replicas.
- **Cause.** A store refused the new revocation once a key had signed 1,024, and none ever ended. The alarm for decisions that are not in force took the copy in the replica's own folder for proof.
- **Fix.** The new one always gets in, and the oldest gives way. The oldest of a full list is a *floor*, which ends every grant signed by its time, so a dropped revocation has no grant left to end.
  The floor follows from the list alone. So there is no new message, and a newcomer finds the same one. `host revoke` refuses to cut off another known host unless it is forced.
  `host grant` renews no grant from below the floor without `--successor`, since a restored folder may never have heard of its revocation.
  A replica raises an alarm for a revocation in its folder that others cannot verify.
- **Tests.** `test_host_is_revoked_after_a_thousand_others`, which now demands that the host is out, where the tester's also accepted an alarm. `a_revocation_binds_however_many_come_before_or_after_it_and_the_list_stays_bounded`, and the two after it.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A revocation names the end of the last grant | A restored folder does not know the last grant, and stored revocations name nothing |
| Grants last a year at most, and a revocation ends a year after it was made | It ends grants that are in use. The 1,025th of one year would still fail, and a member may have 2,000 hosts |
| One pool for all members | It moves the limit, and lets one member's revocations crowd out another's |
| **A floor** | Chosen. The bound on memory stays, and a full list refuses too much and never too little |

## Cost, and what is left

- A host whose grant is older than its member's last 1,024 revocations is out until it is granted again. With the default of 7 days that takes 146 revocations a day.
- The first draft let a key's thief crowd out the operator's revocations. The floor then ended with the stolen key, and a revoked host came back until the member had signed again. That was found by reading.
  A running process now keeps a floor for what it has dropped. One that starts in that gap does not have it. And a thief who signs over 1,024 can make it necessary to grant hosts again.
- A folder that cannot reach its replicas, never hears of a revocation and goes on renewing that host's grant brings the host back after 1,024 further revocations.
- A process of 0.4 still refuses the 1,025th.
