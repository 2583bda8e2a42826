# Placing a lab on many machines

## The problem
Machines share no disk and take no commands, so everything is settled in the plan: who runs where,
and which link is "the busiest". Traffic is uneven, and between small virtual machines a datagram
and its bytes cost several times what they cost on loopback.

## Placement
Each flow is routed over the topology, which gives the messages a second between every two processes.
A price per datagram and per message, higher between machines, turns that into a load. The prices are
estimates from a bare relay, so **the figures below compare placements under the model; they are not
measured loads.** They are for the peak workload at 2,000,000 messages a second, in cores, as
mean / busiest machine, with the share of hops that cross between machines.

| Placement | 32 machines | 128 | 1,000 |
| --- | --- | --- | --- |
| In turn, node by node | 7.71 / 10.80, 98% | 1.95 / 4.28, 100% | 0.25 / 2.03, 100% |
| Heaviest first, onto the least loaded | 7.67 / 7.80, 98% | 1.95 / 1.96, 100% | 0.25 / 1.90, 100% |
| Moves that lower the sum of cubes | 5.46 / 5.68, 51% | 1.50 / 2.08, 63% | 0.24 / 1.90, 93% |
| The same with sixth powers | 5.60 / 5.86, 55% | 1.56 / 1.90, 68% | not tried |
| **Cubes, then tenth powers** | 5.46 / 5.54, 51% | 1.50 / 2.08, 63% | 0.24 / 1.90, 93% |

The first two were throwaway variants of a few lines, and were not committed. A network's routers,
and its replicas, are kept apart in all but the first. That costs crossings: a packet that changes
routers within a member always leaves its machine.

We expected a higher power to be better throughout. It evens the load but gathers neighbours less
well, and at 32 machines the gathering is worth more. At 128 the chosen search stops 9% above the
floor; single moves do not get it further. The floor of 1.90 is the busiest router on its own, which
no placement can split.

That table is of the first search, which weighed machines only.

### Replicas are spread first
The first plan for 74 machines of 3 cores priced a message between machines at 20 µs, to balance
bytes. Under that price a replica weighed next to nothing, and the search used replicas to fill gaps:
one machine got 94 and others none, and nine machines had under 7% idle. The model had shown an even
load. Replicas are now spread first, and stay; and the prices are about twice those behind the table.

### The way between two machines has a load too
Gathering neighbours has a price that we did not foresee. A network's two routers must be apart, so
the search put a domain's A routers on one machine and its B routers on another, and all that changed
routers in that domain took one way. A way carries far less than a line
([many-machines.md](many-machines.md)). With 105 members on 8 machines, one way had 285 of the
5,650 Mbit/s at 325,000 messages a second, and the network collapsed there or at the next step, in
both runs. With each way as one more load in the sum (9e3112e), the same machines and the same
endpoint code got through 500,000 and collapsed at 600,000.

How much should a way count? Forecasts for the peak on 33 machines, in Mbit/s each way:

| Price of a way, per message | The five busiest ways | All between machines | One run at 2,000,000 a second |
| --- | --- | --- | --- |
| **100 µs**, 65% of it within a site | 350, 316, 276, 273, 243 | 40,600 | 0.04% refused |
| 150 µs, 80% | 259, 236, 215, 209, 194 | 41,700 | not run |
| 300 µs, 80% | 259, 232, 196, 187, 187 | 43,400 | 7.7% refused |
| 450 µs, 80% | 259, 232, 195, 187, 187 | 46,200 | not run |

After the first run we blamed its busiest ways and expected the third row to be clean. It collapsed
three times: flows that leave their paths then fill whole lines. One machine also lost a core to
other tenants in that run, so the two runs do not settle it; the price stayed. The other rows differ
from the first in two constants, and were not committed. The floor of 259 is what two routers of one
core exchange.

### Cores, lines and ways, each against its own limit
The search above knew one load for a machine, in no real unit, and no machine's size. So it put as much
on a machine of 2 cores to spare a way as on one of 8, and gave the busiest machine six more routers
for the same reason. Now each of the three is a share of what fills it, and `--cores` gives the size.

The prices of CPU are fitted to one run on 51 machines. Hosts take 4.5 µs for a message at each end,
routers 0.8 µs, and either 10 µs a datagram; that is right to about 0.1 of a core for each role. The
tunnel's 2.5 µs a message and 22 µs a datagram are right only to 0.26 of its 0.9, since machines differ. We
added 3 µs a message for the hypervisor, which is a guess from stolen time. The limits of lines and ways are
judged from where packets were lost.

A way now pays for datagrams too. Two ways of 30 and 37 thin links had stalled in both of two runs,
with half the packets of ways that did not.

The peak with no fault, **by the new model**, which favours the search that uses it:

| Machines | Search | Fullest CPU | Fullest line | Ways over half full | Messages/s on the mean; the busiest line |
| --- | --- | --- | --- | --- | --- |
| 51 of 5 cores | One load (90dda6e) | 1.00 | 1.03 | 36 | 222,000; 489,000 |
| | **Three** | 0.83 | 0.89 | 23 | 233,000; 437,000 |
| 64 of 4 cores | One load | 1.07 | 0.92 | 23 | 185,000; 448,000 |
| | **Three** | 1.03 | 0.89 | 21 | 192,000; 437,000 |

**Runs have not shown a gain.** The two never met the same machines or the same endpoint code, and the
older one's two runs were no worse ([many-machines.md](many-machines.md)). In the new one's three calmer runs no
way of many links stood out, and most losses had moved from the busiest machine to the next busiest.

Two heavy neighbours never move one by one, so they stayed on whichever machine they first met: one of
speed 1.01 where 1.10 was to be had. After the hot passes, any two machines may now trade all their
nodes (cd1b48a).

### Heat
Single moves get stuck: two heavy neighbours never join if either move alone does harm. So for 200
passes each harm is overrated at random, by less and less. Messages a second through the mean line,
for the peak on 32 machines:

| Most overrating at first | None | 0.5 | **2** | 6 | 2, over 1,500 passes |
| --- | --- | --- | --- | --- | --- |
| Mean line | 354,789 | 347,299 | 335,270 | 346,089 | 330,459 |

### Speeds, sites and faults
Machines of one kind differed twofold in speed, and stood in two sites, so `--speeds` and `--sites`
exist. They help less than we hoped: which machine is slow changes within minutes.

The search takes, for each two nodes, the most that they exchange with no fault or during any of the
scenario's link and router faults, as an operator leaves room for a link's failure. So a plan knows
its scenario's cut. It does not know `busiest-machine`, which is settled after placement.

### Room for a surge, and prices fitted again
Just after a cut, a detour carries what was lost on top of what is new. The search now counts each
fault's added traffic twice. On 116 machines of 4 cores the cut had cost 2,305 ms and three seconds of overload;
with this it cost 683 ms and half a second (e05ae0a). That is one run each, on other machines, and the lookups
and the nodes' scheduling changed too.

In that run, machines with many hosts and small routers were the fullest, at 3 of 4 cores, and those with one
heavy router the emptiest, at 1.4 to 2. A host's message now costs 7 µs, and every round of a router or host
150 µs. The fullest machines then had 2.6 to 2.7 cores in use. A fit also suggested halving the price of
a datagram between machines, but then the ways outweighed the CPU and four machines were loaded from 3.6 to 5.3 cores, so it stayed.

Doubling and quadrupling the price of a way moved none of the eleven busiest on 124 machines, and only
filled the lines. Those ways join two routers of one core, which must be apart.

## Which link is the busiest
The forecast deals the flows among copies of the topology, each with its own noise on every link, to
stand for endpoints that spread over nearly as fast paths. Four copies with up to 3 ms named the same
three busiest core links, in the same order, as a measured run at 50,000 messages a second.

It now has 16 copies, the endpoints' own narrow noise, and 2 ms for each link's routers. Against the
bytes measured at 2,000,000 a second, its sum was 4% low, and 14 of the 16 busiest ways were within about
a fifth. The worst, forecast at 350 Mbit/s, carried 184.

We hoped that wider spreading in the endpoints would relieve the busiest router. By the forecast it
would not: with noise of a sixteenth, an eighth, a quarter and a half of each latency, that router
carries 1,327, 1,313, 1,270 and 1,217 Mbit/s. Between domains there is no nearly as fast path.

At first it promised 15,169 senders for those three where 10,098 were measured, and would have cut
too few links for `min_endpoints: 8000`. We blamed the spreading. The cause was simpler: at that
rate most flows send nothing in the 5 s that count. With each flow counted by its chance of sending,
the forecast is 10,179. A plan still aims 10% high.

## When the forecast drifted
After the sender was rewritten, cuts that were to hit 8,000 endpoints hit 4,400 to 6,300. We took it for a
changed rule of choice, and it was not. In one calm run at full size, 29% of the flows between domains sat on a
path 5 to 20 ms slower than the fastest, far outside the senders' spread, and the busiest link had 3,800 senders
where the rule gives 5,600. A peer stays on the path that carried its hello, and that depends on which paths
it had then and on what was slow. **No forecast can know that.**

| Option | Verdict |
| --- | --- |
| Fit the forecast's noise again | It would hold until the next change, or the next slow start |
| Simulate the whole control plane in `lab plan` | Minutes of CPU, and still no history |
| **Count the senders during the run** | Chosen for links. Each machine tells the first, which picks as a lone lab does |
| **Share the senders' function** | Chosen for placement, which must be settled beforehand |

At first the count looked back 5 s from its own time, 3 s before the cut, and aimed a tenth high. Where flows had left a slow
machine early in the run, the cut still hit only 4,533 or 6,162. It now counts only what was sent in the 5 s before the cut itself, which is a lower bound.
The forecast now
enumerates the nearly fastest paths and calls the senders' `spread`, in place of its 16 noisy copies of
the topology. A test holds it against the paths that simulated replicas and directories really give.

## A line pays for each node
On 80 machines of 4 cores and 24 of 8, the search put up to 43 routers and hosts on a large one. The tunnel has one
thread whatever the cores, and those machines' tunnels were the full ones:

| Routers and hosts | Mbit/s | Datagrams a second | The tunnel's core | Median ping |
| --- | --- | --- | --- | --- |
| 2 | 1,174 | 26,000 | 0.55 | 3 ms |
| 11 | 804 | 25,000 | 0.57 | 7 ms |
| 31 | 817 | 24,000 | 0.81 | 16 ms |
| 39 | 957 | 32,000 | 0.89 | 22 ms |

Over 202 samples it takes 0.23 of a core, 0.24 for each Gbit/s and 0.017 for each node, right to 0.05. A node's
thin links send lone datagrams to many machines. So cores beyond four or five buy nothing on such machines.

We tried charging the line for each round of a node, and for the square of each heavy way, to leave its ends quiet. On 123 machines
of 4 cores the ways' pings were calmer at the start, but the busiest machine rose from 2.7 to 2.9 cores, and 25,310 messages were refused in place of
13,220 (one run each). On machines of one size the cores already spread the nodes, so neither was committed.

Fitting the prices of CPU again gains little. With every load known afterwards, the best linear fit still errs by 0.33 of
a core, where machines differ by 0.43: the same traffic costs one virtual machine far more than another.
