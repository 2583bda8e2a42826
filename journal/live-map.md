# A live map

## The problem

Nobody could see a path or a failover. The report's page drew only cores, and nothing was live. The aim: one page, with no internet, that is usable at 420 members and 5,250 links.

## Choices

Only the chosen options were built. The others were judged on paper.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Library | D3 (280 KB, ISC): zoom, scales and axes, for the map and the chart | Cytoscape or Sigma, each with a second library for the chart. Their strength is layouts, and ours follows from the domains |
| Layout | Cores in the middle, and a ring for each generation of children. The same topology always looks the same | Forces: with 25 neighbours each, mostly peers, they would give a ball |
| Drawing | Plain links on a canvas, and what stands out in SVG | All in SVG is 5,250 elements. All on a canvas gives a test nothing to find |
| The chart's delay | A flow of the map's own, between the two picked members | The run's collector has no flow for most pairs, and `up` has no collector |
| Load and health | The routers' `/metrics`, only while a page asks | Counters in shared memory would be quicker, but every lab would pay for them |
| Who may play a fault | A secret in the address's fragment, sent back as a header | `Origin` and `Host` alone let in every other user of the machine, and stop a forwarded port. A cookie goes to every port of a host |
| Scripts | Modules, joined into one inline script that the page's policy names by its hash | A bundler would make Node a tool of the Rust build |

The report's map no longer fits a part's 50 KB, so it travels with the ledgers.

## Measured

`lab up tessaline.topo --ui`, once, with its 2,164 processes on eight shared cores, and Chromium drawing in software on the same:

| | |
| --- | --- |
| Until the members are drawn | 1.3 s |
| The server, with one page open and both of the flow's hosts | 0.12 cores |
| One sweep over 904 routers | 3.0 s |
| The topology; one state | 146 KB; 22 KB |
| A frame while zooming, on that topology with a made-up load on every link | 27 ms in the median of 30, and 43 at most |

That lab was starved, and its first path took 29 s. The map has not been tried beside a full load at that size, or in another browser.

## Wrong guesses

- A click on a member first picked it as an end. But one clicks a member to kill it while watching another pair, so ends are now picked by buttons.
- The flow first sent whether or not it had a session. On the starved lab, the chart then showed 895 failures and a slope of 4.7 s that hid the failover.
- Control traffic gives nearly every link some load, so "draw a peering link while it carries anything" hid none.
