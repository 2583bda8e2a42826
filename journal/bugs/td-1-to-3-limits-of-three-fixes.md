# TD-1 to TD-3: what three fixes left

All are **open**. A model tester found each in every run, and each has an expected failure.

| Find | What happens | Cause | Untried fix | Test |
| --- | --- | --- | --- | --- |
| TD-1 | Past 1,025 revocations, the oldest revoked host pays again at a member on an earlier release, once that has lost its store | Upgraded stores drop what is below [the floor](sv-6-the-1025th-revocation.md), of which an earlier release knows nothing. Before, it was the newest that had no effect, everywhere | None: see below | `test_earlier_release_refuses_a_host_below_the_floor.py` |
| TD-2 | A renewed grant or a revocation stops the member's running hosts: 0.9 s at 1,000 revocations, and 2.6 to 4.1 s at 3,000. b8d33ca1 is as slow | By reading, any changed file has the whole folder loaded and verified on the network thread. `host grant` also copies those below the floor | Verify only the files that have changed, and copy none below the floor | `test_long_list_stalls_no_host.py` |
| TD-3 | Two hosts of one member that pay each other stay on a router that drops one's large packets | Any packet of the peer's [chooses its router](cn-1-2-dead-router-within-a-member.md), although ours are lost there | Let the engine's timeouts move the choice, since only it knows what was not acknowledged | `test_router_that_drops_large_packets_is_left.py` |

## TD-1 cannot be mended from this side

The first idea was to keep and pass on a dropped revocation until its grants have ended. It would pass the test, and was not built.
An earlier release keeps the first 1,024 revocations that it gets from each key, and refuses the rest (`Revocations::heed` at b8d33ca1). So it heeds 1,024 of the test's 1,032 at most, whatever it is sent.
Sending the oldest first would let in the hosts that were revoked last, which is [SV-6](sv-6-the-1025th-revocation.md) again, and those are the likelier to have grants left. A store that was not lost is in that state anyway.

Nothing else that it understands ends many grants at once, except the end of all the keys that have signed them. Further keys give 1,024 more each, but need chains, of which a member has eight at most. So the remedy is to upgrade that member.
