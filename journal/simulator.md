# The simulator

## What is real

`Replica` and `Directory` take events and the time, so the simulator runs the code that ships, with
real keys. It models clocks, disks, connections and what routers report. It does not run QUIC or
routers: a connection is ordered until it breaks, with the real transport's timeouts.

Real signatures would have made a seed slow, since every replica checks the same ones. A per-thread
memo of good signatures leaves about 50 ms a seed, failover trial included.

## Making a seed repeat

Signatures break ties, name withdrawals and differ in length. With random ones, 10 of 300 seeds at
first did not repeat. We tried to make behaviour independent of them: each node's clock moves 1 ns
per input, and delays come from a hash of the seed and the time. That reached 400 of 400 seeds with
the same number of steps, but proved nothing, and any new use of a signature could undo it.

So since 2382cd1 the simulator makes its keys from the seed and signs by RFC 6979, with the `p256`
crate; `aws-lc-rs` offers no way to fix a nonce. Only the lab links that crate, the seam in `trust`
is per thread, and the product's own library still verifies everything. Every message and disk write
goes into a digest, with its time. Two processes gave the same digest for each of 3,000 seeds. With
the digest and the new act below, 600 seeds took 8.4 s where they had taken 7.0.

The failover trial's session keys are still random. Its outcome is part of the story that is
compared, and was the same in those 3,000 seeds.

With repeatable bytes, a damaged disk can have its flipped bit anywhere. One seed in the first 600 hit
the log's version. That reads as a file of a later release, so the replica refuses to start and says
to move the file away. We left it so: setting aside what a newer release wrote would be worse.

## Breaking the product on purpose

Each break was switched on by an environment variable in a build of 45bc415 that was never committed,
and run on seeds 0 to 999. With none switched on, no seed failed.

| Break | Seeds that failed | Caught as |
| --- | --- | --- |
| Saved after one acknowledgement | 999 | `saved_segments_stay` |
| Acknowledge before the disk sync | 1,000 | `saved_segments_stay` |
| Ready without catching up | 8 | `saved_segments_stay` (7), `busy_when_overloaded` (1) |
| No sync before lookups | 4 | `saved_segments_stay` |
| No freshness rule | 8 | `revoked_excluded_5s` |
| Keep acknowledgements from earlier incarnations | **0** | |

Random faults do not find the last: it needs five replicas and four events in one order. So after
its recovery each seed now plays that order, if it has such a member, with random roles, disk and
times. On 2ddf162 the same break fails 313 of 1,000 seeds. The `fsync` call itself
lies below the simulator; taking it out was caught by a real power loss
([store-quorums.md](store-quorums.md)). The three rare ones show that the 60 seeds in `cargo test`
are no substitute for a long run, so each also has a scripted test.

## What it found

| Seeds | Fault in the product |
| --- | --- |
| 1 in 6 | A core that had been silent once was not waited for again, so answers were partial long after the fault |
| 1 in 1,000 to 100,000 | Three ways to sign a wrong link state ([link-states.md](link-states.md)) |
| 2 in 6,000 | A replica that took over within 30 s of a cold start still excused a dead router as "starting" |
| About 1 in 1,000 | A wrong clock got to sign or withhold beacons: as the last speaker left, in the poll in which it jumped, against a single sibling, and as a mere supplier |
| Every second rollover | A path that joined a segment under the new TRC with one under the old lost its grace, and a route was left empty |

The checker was wrong too. It now excuses a segment over a drained link, or behind a mute router,
since both are revoked by a signed record; and a host's
first try into a connection that died with a replica's power. It also excused a domain that no beacon
had yet come from, which hid a [wrong answer](no-path.md).

Later it was asked more: that complete answers hold the saved core segments too, and, in one seed of
four, that the network recovers from a rollover amid faults. The second found a real fault, in 1 seed of
about 30,000. A member signed "down", crashed before writing it, and came back with a new key. It then
rejected its own record from its neighbours, saw no need to sign "up", and the link stayed out for
good. A member that holds no link state of its own, and is offered one that it cannot verify, now signs one.

Each seed then got a second failover trial, with two hostile links or a machine cut off. At first
10 of 12,000 failed, by up to 2.4 s for a message. On 31301af, 4 of 10,000 still did: three flows came
back to a failed link 1.4 to 3.4 s after a loss, and one message took 1,015 ms. One more seed failed
for the model's fault: it kept a handshake going across a change of keys, which the real transport ends.

## The long runs

`tessa lab simulate --seeds 100000`, in batches of 5,000 on 28 threads of a shared machine.

| Commit | Seeds that failed | Which |
| --- | --- | --- |
| 5b36461, in 12 minutes | 4 of 100,000 | One wrong link state; three in the endpoint's failover trial |
| 720d023, stopped early | 39 of 85,000 | All in the failover trial; those that we read were on links that only delay |
| 3e47227, in 6.4 minutes | 0 of 100,000 | |

The last run checked saved segments 11.3 million times, answers for expired segments 7.1 million times,
answers during a revocation 240,000 times, and replies 9.2 million times.

Later, with a stricter rule on "no path", and fresh seeds each time:

| Commit | Seeds that failed | Which |
| --- | --- | --- |
| c465d4b, before that rule | 0 of 100,002 | |
| 08757eb | 12 of 100,000 | Nine [false "no path"](no-path.md); three flows on a lossy link after their second (9053260, 9077806, 9088502) |
| 914a434 | 5 of 100,000 | Four flows on a failed link after their second (9117538, 9138511, 9141095, 9155927); one segment not registered in time (9148661) |

Those seven flows and the segment are open. Four of the flows and the segment fail on 022150e too, so the clean run
was partly luck. Three flows (9077806, 9088502, 9117538) pass there and on 860aa53. Any change to failover reshuffles which
seeds fail, so that does not show whether the later changes made such returns more common.
