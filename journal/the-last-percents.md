# The last percents of a message's cost

**Problem.** `peak-cut` holds 2,000,000 messages a second on 32 cores in one run of three, and only with the profile-guided build. The aim was room to spare.

**That is missed.** Four changes were kept, which together save about 3% of hosts' time and 1 to 2% of routers'. That sum is of single measurements; the four were not timed together.
No run has shown more goodput. No figure here is of the profile-guided build.

## Where the time goes past capacity

One profile at full size, of 8829f26e with AVX-512: 2,000,000 offered and 1,600,000 delivered. The hosts' first four rows were much the same at 1,400,000, which that machine did not hold either that day.

| Share of the role's time, % | Hosts | Routers |
| --- | --- | --- |
| Comparing paths, of which weighing losses is 4 | 13 | |
| Taking acks | 8 | |
| Looking for overdue packets | 2 | |
| AES-GCM | 9 | |
| Page faults | 3.8; 10 to 12 in the first 4 s | 3.2 |
| System calls | 9 | 50 |
| Checking and queueing packets | | 20 |
| Reading the idle gauge | | 0.9 |

Hosts compare paths as much before the cut as after it. Nine timeouts in ten are false, and each brings comparisons.
Routers' page faults, at 47,000 a second, looked like a large cost and are 3% of them. All cores together read 239 GB/s and write 135, so memory's bandwidth does not bind. A miss takes 180 to 200 ns.

## Each change by itself

Separate runs differ by more than any of these. So each node drew one of the variants twice a second, and logged its processor time and packets (`patches/switches-within-a-run.patch`, for a274244e).
A fit then takes out the node, the moment and the load. It sees only what a variant costs its own node at that time, and no effect on others.

"Small" is 54 members on 4 busy cores with AVX-512, at 150,000 to 190,000 a second, with one figure for each run. "Full" is one overloaded run at 1,800,000 without AVX-512.
Errors are 0.3 to 1.0, and variants that do not touch routers moved them by up to 1.6 at full size. **So most single figures are near the noise.**

| Change in processor time, % | Switch | Small | Full | Kept |
| --- | --- | --- | --- | --- |
| Routers: a send queue's room is loaded 2 KiB ahead, each line once | 0 | -2.3; -2.7; -1.5 | +0.6 | Yes |
| Hosts; routers: a read aims at 32 KiB, so long trains share two buffers | 2 | -0.9; -0.4 | -1.3; -1.2 | Yes. Fewer pages are touched, too |
| Hosts: the records of a path's parts are loaded ahead of its ack | 17 | -1.0 | -1.3 | Yes |
| Hosts: the same for a comparison | 20 | -1.3 | -0.8 | Yes, with the last |
| Hosts: losses are weighed five times a second at most | 16 | -0.6 | **-4.2** | No: see below |
| Hosts: no review for a delay that batching explains; none for any delay | 15; 19 | -1.4; -1.9 | -0.6; -0.8 | No |
| Hosts: events are handled after each read, which includes switch 2 | 10 | -0.9 | -1.9 | No: a second way to take a turn |
| Hosts: messages are submitted and queued 32 at a time | 9 | -1.9 | +0.5 | No |
| Hosts: bodies' room is loaded further ahead | 11 | -1.8 | -1.6 | No: with 0 and 9 it gave -0.4 |
| Hosts: hash tables are loaded whole before use | 8, 21 | -0.4; 0.0 | -1.6 | No |
| Hosts: no wake-up for an acknowledgement that has come | 14 | -0.7 | 0.0 | No |
| Hosts: a body is split off before it is written | 12 | +0.1 | | No |
| Routers: a train is copied together, and sent in one part | 1 | +0.3 | | No |
| Routers: a queue leaves at 24 KiB; at 56, in place of 44 | 3 | +1.7; +0.1 | -0.4 at 56 | No |
| Routers: a packet's route by reference, and a type for each rewrite | In the patch | +1.0, by [halves](hosts-toward-the-floor.md) | | No |
| Hosts: keys are not loaded ahead, as a control | 13 | +11.0 | | |

## Fewer comparisons: cheaper, and no better

The budget for weighing losses is a two-hundredth of a core, which is a fifth of what a lab's host has. `patches/fewer-comparisons.patch` charges it by the machine's batching wait,
and lets no batching count as a slower path. It also counts comparisons. Below it has switches 0, 17 and 20 too, against the build before. Full size, without AVX-512, in turn:

| Offered | Delivered, thousands a second: with; without | Timeouts, thousands | Longest across the cut, ms | Unknown |
| --- | --- | --- | --- | --- |
| 2,000,000 | 1,336 and 1,380; 1,335 | 514 and 636; 418 | 4,541 and 3,703; 2,435 | None |
| 3,000,000 | 1,164; 1,193 | 988; 629 | 5,620; 5,286 | 322; 47 |

So few runs prove no harm, but all three had more timeouts and a slower failover. A likely reason is that a stale estimate keeps messages on the cut link. It was not kept.

**At 3,000,000 the target is missed on that machine,** with or without it: goodput is 11 to 16% below that at 2,000,000, and some outcomes are unknown.
Replicas took 4.3 and 5.1 cores there, against 3.5 to 3.8, and hosts wrote 77 MB/s of the lab's notes, against 32 to 44. Neither was traced.

A longest wait of 72 ms was not taken. No rule was found that gives it, and [48 ms already strains promise 4](growing-batches.md).

## Wrong guesses

- **"One instruction has 3.5% of routers' time, so removing it saves that."** It is a load that must wait for earlier stores, which are the last packet's copy. Without it, nothing was saved.
- **"Half of a host's cold memory is buffers that small steps would reuse, so those save 6%."** They saved 2% at most.
- **"Half of the comparisons are reviews for delay, so they are 6% of hosts."** Without any, hosts saved 0.8%.
- **"All nodes can append to one log."** A full-size lab that did so never got ready, with 100 processes waiting for the disk. With a file for each, on another machine, it did.
