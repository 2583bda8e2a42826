# Replacing a replica, and a link that flapped

## A new name moved everybody's place

Replicas know each other by their place in `control_service`, sorted by name. Replace `control-1` by `control-4`,
and the new machine takes itself for place 2, as the old `control-3` still does. Both dialled `control-2` as its place 2,
each connection ended the other's, and a healthy sibling changed speaker 1,662 times in 38 s. The greeting
compared only the number of replicas.

| Option | Verdict |
| --- | --- |
| Know siblings by name, and agree on changes of membership | Not built. A majority of one list and a majority of another need not meet, so this is a reconfiguration protocol, for a step taken once in years |
| Compare the names | Not enough: a machine that was given up for dead and comes back has the same name as its successor |
| Compare names and addresses, refuse on any difference, and raise an alarm at both ends | Chosen |

The replicas with the old list carry on as a majority until they are restarted, one at a time. Only the later
of two replicas used to dial, so a newcomer named `control-0` would have met nobody. The earlier now calls too,
every 2 s while it is not connected, just to compare.

## The 2 s hold that took 3 to 3.6 s

A member's only link was held down for 2 s after flapping, in place of up to 32. We had counted that as the time until it
is used, but it starts only when BFD is up, up to 1 s after the repair, and the link state and the host's lookup come after it.

Lowering the hold to 0.5 s would have met the target. But the hold exists to limit link states, and
a link cannot fail again before its routers have waited 1.4 s for it. So a needed link now has no hold. Its worst rate is two
records an end in about 2 s, where it was two in 4 s.

The test still failed twice on a starved machine, at 3.2 and 4.9 s. The log of the first showed the parent sitting out its hold although the child had called:
the call set a flag, and nothing looked at the link again. With that mended, 60 repairs (ten pairs of members, six cuts in a row, on a busy machine) took 0.05
to 0.84 s until a message was acknowledged. The hold explains only 0.5 s of the 3.2, and we did not see the rest again.

It came back, in 3 of 96 repairs. Eight pairs of members, cut 24 to 30 times each on a starved machine, showed five causes:

| Cause | Cost | Now |
| --- | --- | --- |
| A replica answered with the link's segments before it passed on the link state. The route parked, and parked routes ignored link states | 3 s | They hear of them, and of "up" at once |
| A stale replica told hosts to stay away for longer the longer it had been stale | Up to 1.8 s | One retry time |
| The connection to the core had backed off, and its rivals allowed for a slow machine | Up to 4 s | A member that was cut off dials afresh |
| The parent held the link, and the child had missed the failure and never called | Up to 32 s | It calls again when the parent lists a link |
| Each cut left a connection open at the parent, and the sixth subscriber was refused | No beacons until one timed out | The oldest gives way |

With the first two and the last mended, 384 repairs had two over 2 s. With all five, 240 took 0.83 s in the median and 1.56 s at most (6cf642d).
One run in between had two repairs of 3.1 and 3.8 s that we could not explain, at a load average of 350. Asking a silent core again as soon as it answers gained nothing.

Cores hand link states to their members at random times, to keep a machine with many nodes calm. That spread was 5 ms for each
member of the network, and is now 100 ms for each member that reports to this core: about the same with 32 cores, and
a third with 78. We did not measure the change by itself.
