# What makes an overloaded host's messages dearer

**Problem.** Offered 2 or 3 million messages a second, `peak-cut` delivered less than at 1.25 million, and memory grew.
**Two million is missed, and so is 1.5 million without refusals.** The machine carries about 1.4 million.

**Method.** Full size on 32 cores without AVX-512, with thin link-time optimisation and no profile. One run has many phases of 3 s, and rules are switched between them:
`patches/shedding-switches.patch`, for 9c3e0ada, has the switches and the script. Like phases differ by 80,000 a second, and a run gets faster over its first 40 s, as its memory is backed.
Other tenants took 26, 728 and 1,617 core-seconds from the three runs. Only phases that lost under a core are in the tables.

## What grew

The first run, before any change:

| Offered, thousands a second | 1,000 | 1,250 | 1,500 | 2,000 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| Delivered | 1,004 | 1,210 | 1,266, then 1,021 | 905 to 1,129 | 962 to 1,016 |
| Hosts' µs for each | 11.8 | 11.0 | 11.5 to 15.2 | 13.6 to 17.9 | 15.8 to 16.9 |
| Comparisons of paths, thousands a second | 9 | 77 | 69 to 106 | 80 to 99 | 90 to 93 |
| Timeouts; busy notices | 0.1; 0 | 2; 2 | 15 to 27; 8 to 15 | 7 to 20; 16 to 35 | 13 to 27; 28 to 30 |

| At two million, hosts' cores went on | |
| --- | --- |
| Comparing paths, nearly nine times in ten because an ack was slower than the path's best | About 2 |
| The signatures of routers' busy notices | 1.7 |
| Fresh pages, mostly for the lab's notes, which the collector read too late | 1.2 |

## Each rule by itself

Two million offered. In the second run a slower ack starts no comparison, as in the first run's fifth row.

| First run | Delivered | Mean delay, ms | Timeouts, thousands a second |
| --- | --- | --- | --- |
| As before, four phases between the others | 1,103; 1,173; 1,248; 1,212 | 294 to 330 | 0.8 to 5.7 |
| A host that is behind aims at waits of 25 ms, not 50 | 1,178 | 295 | 1.1 |
| Its admission queue holds a fifth as long | 1,332 | 209 | 0.5 |
| All busy notices are ignored | 1,384 | 304 | 3.4 |
| A slower ack starts no comparison | 1,347 | 301 | 4.4 |
| Timers are 500 ms later. Not taken: it costs promise 4 | 1,337 | 289 | 0.2 |
| A host that is behind never lets its whole queue go | 1,360 | 279 | 0.4 |
| Hosts rank five steps higher | **941** | 439 | 32 |
| A longest batching wait of 72 ms, not 48 | 1,384 | 290 | 2.1 |
| The queue, the notices, the comparisons and the timers; with 72 ms too | 1,339; **1,503** | 233; 226 | 2.9; 0 |

| Second run | Delivered | Mean; longest delay, ms | Timeouts |
| --- | --- | --- | --- |
| The queue as before | 1,251; 885 | 358, 447; 5,024, 4,285 | 7.6; 50 |
| **Once it refuses, the queue holds 25 ms** | 1,346; 1,173 | 219, 242; 2,209, 2,803 | 3.5; 6.7 |
| That, and **an aim of 20 ms** | 1,285; 1,245 | 207, 193; 1,617, 1,782 | 2.0; 2.3 |
| The short queue, and **a host that is behind ignores notices** | 1,232; 1,364 | 197, 215; 2,393, 1,759 | 2.5; 0.9 |
| The short queue, and no signature is checked | 1,366 | 246; 2,971 | 5.3 |
| The short queue, and hosts rank three steps lower | 1,407 | 237; 1,825 | 3.6 |
| All three in bold, and the queue never goes whole | 1,404 | 203; 1,441 | 0.3 |
| Three million, with the short queue and the notices ignored | 1,411; 1,334; 1,388 | 250 to 283; up to 3,569 | 5 to 12 |

**The rules.** Waiting is for a burst: once a host refuses, a wait saves no message. So it then keeps 20 ms in its queue, and aims at 20 ms in the sockets. Until then it waits as before, so nothing is refused sooner.
In the test of one slow host, the longest delay in a steady overload fell from 396 ms to 82, and 3% more arrived. And a host that is behind starts only as much as arrives, so a router's report on its backlog can tell it nothing. Reports on lines still count.

**Tried, and taken back:** checking 20 reports on backlogs a second, not 200. Signatures took 2.3 cores in the first second of a million, before any host counted as behind. But a report that is not checked lengthens only
one path's timer, and small labs had more timeouts with the rule. They were too noisy to prove that, and no quiet run at full size was had.

## A message's own cost

| Change | Measured |
| --- | --- |
| The lab's bodies step by a random amount, and are made and checked several words at a time | 3.3% of hosts' time became 1.0, in small labs |
| Its notes take 7 words a message, not 12, and enter their queue together. The collector loads flows ahead, from huge pages | Its backlog at two million grew by 45 MB a second, against 70 to 80. Clearing those pages took hosts 0.3 cores at three million, against 0.7 |
| A message that comes in its turn skips the receiver's sets, and no list of copies is made where there are none | Not timed alone; about 3% by the profile |
| A session is not woken to ask for an acknowledgement that has come | Wakes fell from 200,000 to 40,000 a second, which is about 2% by the profile. **Not taken:** `patches/fewer-session-wakes.patch`. Eight seeds of three fleets fare alike, but three tests of one seed each fail |

Even with all four, they do not show above the scatter: hosts took 9.9 to 10.8 µs a message at their best, and 10.5 before.

## What stands in the way

- **The processors.** At 1.4 million, routers take 13.4 cores, hosts 14, replicas 2.9 and the collector 0.7. That is 22 µs a message, where two million leave 16, and the bare relay takes 13.8.
  Hosts' profile is flat: copies 5%, the cipher 12, the kernel 18, and no function of ours over 4.3. Only longer waits were worth a tenth.
- **Memory is not flat.** Hosts grew from 10.7 to 13.6 GiB in 110 s, by 0.2 in the last 4, and routers from 1.8 to 3.9. The collector gets 0.6 cores, and would need 1.2 at two million with refusals, so its backlog grows on.
  The checker also keeps a run for each gap between refusals.
- **A machine that loses a quarter of its processors still collapses.** The third run had these rules and the sender's new ones. With 7 to 11 cores stolen it delivered 100,000 to 300,000 a second, and left 198,728 unknown.
  Starved routers sent 1.1 million false notices of dead links, replicas took 7 cores, and hosts compared paths 100,000 times a second after timeouts and those notices. With 6 stolen, the second run had delivered 570,000 to 790,000.
  **Whether the rules or the machine made that difference is not known.** `hub-peak` and `rough-peak` at a million lost 7 and 6 cores there, refused over a quarter, and left none unknown.
