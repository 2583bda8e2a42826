# Finding the bad link from receipts alone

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
ordinary stall on a full machine, and there are still 880 ms left. Now age decides: two copies until
450 ms, then all paths, and a lookup only after 700 ms of total silence. Probes are paid for by
traffic. A host whose first tries have been late or lost on all sides for 750 ms sends no probes or
copies at all. A similarly starved run then sent 1,477,361 packets for 480,697 messages, with 83,214
probes and 3,083 lookups. The two runs did not get the same CPU, so this shows the direction only.

## Breaking it on purpose

With the policy ignored on resends only (first tries still obeyed it), a six-network lab with 5% loss
on the fastest link and a policy against one core reported `policy_respected` broken 2,740 times in
7,699 checks, from what the emulated links saw. The same binary without the fault: 0 in 7,120. All 802
messages arrived both times, so nothing else would have shown it.
