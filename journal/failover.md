# Finding the bad link from receipts alone

This is the first design. [several-failures.md](several-failures.md), [slowness.md](slowness.md) and
[blame.md](blame.md) say what changed since.

## The problem

A hostile link passes keepalives, so only the sender can notice it, and it has one second. Most flows
send a few messages a second, too few to test 50 paths each. A flow must also stay off a link that
loses one packet in five, although such a link looks sound four times in five.

## Options

These two were rejected on paper, not built:

- **Health per path.** Each flow would find the bad link again through every path that crosses it.
  With 49 such paths of 50 and a 200 ms round trip, that takes 10 s.
- **Last success per link**, with the links that have none since the loss as suspects. It works for a
  cut. A lossy link always has a recent success, so it is never suspected.

What was built is a **chance per link, shared by the host**. A loss raises the chance of each link on
the path, of the first router and of the peer's host by Bayes' rule, so a link that is already under
suspicion takes the blame, and two or three failed paths convict what they share. A success lowers it
by the factor that a 20% loss would give, so clearing takes about 60 in a row. Paths are priced by
latency plus doubt. A receipt that was only late takes its blame back.

## What the seeded runs found

`tessa_endpoint::sim::trial(seed)` runs real engines over a random mesh in virtual time, turns one
used link hostile in one or both directions, and checks delay, delivery, policy and how soon each flow
left. It has no SCMP and no link states. `tessa lab simulate` runs one trial per seed.

| Version | Seeds that broke a promise | Cause | Fix |
| --- | --- | --- | --- |
| First | (a fixed test failed) | A link that added 2 s taught the sender to expect 2 s, on untried paths too | A path gets at most 250 ms more than the best of its route; beyond that it counts as losing |
| Second | 73 of 3,000 | Late answers to probes over that link looked like overload, and the host refused messages | Only first tries count as signs of overload |
| Third | 4 of 3,000 | Twelve probes shared one receipt, so five lucky receipts cleared a link that lost a third of them | Each probe gets its own receipt, and a receipt counts once |
| Fourth | 0 of 6,000 | | |

In those 6,000 runs the worst delay of a run had a median of 168 ms and a maximum of 391 ms.

## What a starved machine found

The first version sent a piece on every path at its third try, allowed 400 probes a second per host,
and asked for more paths after four losses. In a 48-network lab that got 5 of the cores it wanted, it
sent 2,077,425 packets for 360,349 messages, of which 504,562 were probes, and the hosts made 15,551
lookups. The reaction to slowness was making the slowness.

The wrong guess was to count tries. On a 10 ms path the third try comes after 120 ms, which is an
ordinary stall on a full machine, and there are still 880 ms left. So age was made to decide: two
copies until 450 ms, then all paths (8ee91b1). Probes were paid for by traffic, and a host whose first
tries had been late or lost on all sides for 750 ms sent no probes or copies at all. A similarly
starved run then sent 1,477,361 packets for 480,697 messages, with 83,214 probes and 3,083 lookups.
The two runs did not get the same CPU, so this shows the direction only.

## All paths, or a cover

At full size that still collapsed, and the slowest messages were all bound for the two or three
busiest receivers. When one of those stalls, thousands of senders each see one silent peer among many
sound ones. None of them feels overload, so all fan out, and the host that is behind gets each
message dozens of times.

Sending on every path was never needed. If one part of the lost path is to blame, it is enough that
for each of its parts some copy avoids it. A greedy **cover** takes one to three copies, and finds the
one good path of fifty at the first resend, where fanning out found it at the third. If two covers
fail, no single link explains it, so the session backs off. With it (dd26474) came two more changes:
blame waits for a second timeout, since nearly all first ones are only delay, and a sender whose peer
is late on every path waits longer for that peer alone.

Full size on an otherwise idle machine, 11 s with a cut at 6 s, one run each. Both were past their
limit in the seconds after the cut. Routers' batching and the lookups changed between the two as well.

| | All paths (4b5ef0b), 200,000/s | Cover (dd26474), 500,000/s |
| --- | --- | --- |
| Packets sent per message offered | 3.15 | 1.98 |
| Timeouts per message | 0.74 | 0.15 |
| Outcome unknown | 34,752 | 0 |
| Refused | 16% | 8% |
| Longest delay | 8.8 s | 2.9 s |

A sound network needs about 2.1 packets per message; refused messages need none.

## Push-back

Ten senders at twice the capacity of one simulated link showed that the first design had none that
worked with short queues: once the link was convicted, its losses were "explained" and never counted
as overload. Then the outcome depended on whether the session's window or the host's filled first,
since only the host's shed stale messages. Both do now. With queues of 20 ms to 2 s, 8 s at twice the
capacity delivers 13,831 to 17,859 messages where the link's share of those seconds is 16,000 (the
rest drains afterwards), leaves 0 to 5 of 32,000 unknown, refuses the others, and 3 s after the drop
to half the longest delay is 15 to 29 ms.

A run of 90,000 seeds found three more failures, all on a link that delays: a packet counted as
overload at its timeout and again at its late receipt, which throttled the host. They are a test now.
After that fix (7af7464), seeds 0 to 29,999 all pass. Their worst delays have a median of 169 ms and
a maximum of 723 ms.

## Breaking it on purpose

With the policy ignored on resends only (first tries still obeyed it), a six-network lab with 5% loss
on the fastest link and a policy against one core reported `policy_respected` broken 2,740 times in
7,699 checks, from what the emulated links saw. The same binary without the fault: 0 in 7,120. All 802
messages arrived both times, so nothing else would have shown it.

## Receipts alone, or notices too

Commit e4139ab with `TESSA_VARIANT=receipts-alone` ignores SCMP. 60 members, 30,000 messages a second,
the busiest core link (32 ms) cut, seeds 1 to 3, both variants at the same time on ten cores each:

| | Receipts alone | With notices |
| --- | --- | --- |
| Worst delay | 373, 334, 358 ms | 218, 209, 213 ms |
| From a flow's first loss until it left the link | 220, 159, 148 ms | 94, 91, 85 ms |
| Resent | 0.34, 0.31, 0.34% | 0.26, 0.28, 0.28% |
| Timeouts that were false alarms | 0, 0, 3 | 0, 0, 0 |

Receipts alone miss the 300 ms target even on a machine with room, so notices stay.

Held to four cores each on a busy machine, only one of three pairs finished. With notices it had 202
false timeouts and resent 0.36%; without, 64,896 and 6.7%, and it refused 3,670 messages. One pair at
the edge of overload proves little. [keepalives.md](keepalives.md) counts the routers' false alarms.

## What binds at 500,000 a second

Not the failover: flows leave the link within 260 ms at that rate too. A profile at 400,000 a second,
a run that held every promise with a worst delay of 449 ms, showed the slowest messages due 1.9 s after
the cut, when the signed link states spread. For a second that takes up to 5 more cores in replicas,
3 in hosts and 2 in routers, and no single function accounts for more than 0.3. At 500,000 the
machine has about 4 to spare. Giving the busiest hosts a larger share (43f8f04) and spreading the
replicas' reaction over 3 s did not get it through. Hosts cost 19 µs a message there, load generation
included, against 5 to 8 with warm caches.
