# Machines in the seeded trials

**The problem.** One host that stops for 500 ms collapses a network of machines with real lines (SM-1). The trials could not show
that: their links had lines, but a wasted byte elsewhere was free. The lab's [emulated machines](emulated-machines.md) show it in
half a minute a run, on four quiet cores. A change of the sender's rules needs hundreds of runs, the same each time.

## The model

The mesh of 48 networks and 7,200 messages a second is shared out among twelve machines by its links' packets. The harmed processes
get a thirteenth. All that a machine receives from another passes one queue of 1 s, which no router knows of.

| Choice | Taken | Why |
| --- | --- | --- |
| Which way the line limits | What a machine receives | So did the first measurement on real processes, which the trials are held against |
| Datagrams | Packets between two nodes that arrive at one instant share datagrams of 1,500 bytes | The trials have no bundles. With a datagram for each packet, batching could never relieve such a line |
| A share of the processor | The machine stops once it has used its share of each 50 ms | Scaling its costs, as `SlowRouters` does, gives a slow machine that never stops. Starved ones run in fits |
| A flow's class | By its pair of hosts, and by the routers that it crossed before the harm | A host's knowledge is shared by its flows |
| Causes | Data, receipts and the rest, for each link crossed | A probe looks like data on the wire. `Repeats` and `Probes` split it at the senders |

## Today's sender

Ten seeds, with `trials -- 1 10 fleet`. Cells give the median and the worst. A harm lasts 6 s, and 79,000 messages count.

| Case | Bystanders' longest, ms | Bystanders refused | Crossing flows' longest, ms | Share that its own flows got, % | More bytes, % |
| --- | --- | --- | --- | --- | --- |
| `Sound` | 206; 272 | 0; 0 | | 100; 100 | 2; 3 |
| `OneStall` | 5,485; 5,489 | 39,583; 44,006 | | 22; 20 | 85; 98 |
| `ShortStalls` | 5,426; 5,486 | 20,164; 30,931 | | 19; 15 | 99; 117 |
| `HalfIdle` | 4,859; 5,075 | 9,490; 12,964 | | 40; 32 | 152; 165 |
| `HungHost` | 5,462; 5,495 | 34,500; 45,331 | | | 76; 95 |
| `LossyHosts` | 5,437; 5,488 | 16,008; 26,495 | | 24; 14 | 98; 112 |
| `SlowLine` | 956; 1,082 | 7; 102 | 961; 1,171 | 18; 16 | 85; 94 |
| `FewDatagrams` | 992; 1,117 | 11; 31 | 1,204; 4,174 | 18; 16 | 77; 87 |
| `StarvedRouter` | 183; 241 | 0; 0 | 304; 927 | | 10; 14 |
| `StarvedHosts` | 188; 224 | 0; 0 | | 16; 14 | 12; 17 |

SM-1 shows in all five cases with full lines, and a loss of only 2% at two hosts sets it off. `OneStall` had not recovered when its load ended, 8.5 s after the stall.
It sent 130 probes and 45 repeats for each 100 first packets. Real processes gave 5,454 ms for one stall, and 13% behind a slow line.

**SM-3 does not show here.** Flows left the starved router within 927 ms on all ten seeds, where real ones took up to 3.8 s.
One seed took 1.3 s to be calm again. So judge SM-3 in the lab.

The trials collapse more readily than the lab. Hosts have the same budgets for copies and probes, but lines carry a quarter of the traffic.

## Wrong guesses

- The first starved machine was stopped until the end of each period, and so woke for one round at each boundary, whatever it owed. One round
  reads its whole socket, so 30% of a processor harmed nobody. It now stays stopped until it is in credit.
- Two hosts at 60% of their processor still deliver 99%, because fewer rounds need fewer receipts. Real ones delivered 51%: they also have costs for each
  message, which the trials lack. So that case has 30%, and all cases aim at three quarters of the share that the machine has left.
