# One carrier for each machine

**The question.** Between machines, [the count of datagrams hardly follows the load](the-peak-with-witnesses.md), since each emulated link sends its own.
Does a carrier that packs all links toward one machine into full datagrams leave those machines more processor time, and less delay?
One machine cannot say: the cost in question is that of real machines' lines. 51 of 5 cores are the smallest set that has carried the peak.

**The answer is no,** so each link still sends its own datagrams. The carrier costs four times the processor time that it saves, and adds delay.

## What was built

[carrier.c](patches/carrier.c) gives each machine an address on a tun device, so routers, hosts and replicas run unchanged and each link still fails by itself.
All packets for one machine form a stream that is cut into datagrams of 9,000 bytes, and a rest leaves after 2 ms. One thread packs and one unpacks.
It needs root. A form without root would need a socket for every remote port, and no fewer system calls.

## Every run, in order

The code is that of b8d33ca1, with thin link-time optimisation and no profile, and the plans are `peak-cut --cores 5 --underlay-mtu 9000 --batch-wait-ms 8`.
The machines are virtual, with AVX-512, and their lines are tunnels on their own cores. **This set was far more crowded than the last:** other tenants took 29 to 38 of its 255 cores, and up to 4.3 of one machine's 5.
The columns for lines are the median machine's.

| Way | Offered a second | Refused; unknown | Median delay, ms | Datagrams a second; Mbit/s | Cores: tunnel + carrier | A bare echo, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Carrier, on machines just started | 2,000,000 | 46.7 million; 2.0 million | 1,098 | | 0.48 + 0.40 | 388 |
| Direct, one part not fetched | 2,000,000 | 20.1 million; 293,000 | 369 | | 0.64 | 32 |
| Direct, with a wait of 12 ms | 2,000,000 | 6.8 million; 31,000 | 162 | | 0.65 | 24 |
| Carrier | 1,200,000 | 15.4 million; 585,000 | 381 | 15,400; 1,031 | 0.48 + 0.40 | 172 |
| Direct | 1,200,000 | 1.8 million; 75,000 | 67 | 21,200; 661 | 0.56 | 9 |
| Carrier | 1,200,000 | 237,000; 140 | 89 | 12,800; 712 | 0.46 + 0.37 | 20 |
| Direct | 1,200,000 | 790,000; 49,000 | 74 | 22,600; 755 | 0.56 | 9 |
| Direct | 2,000,000 | 11.3 million; 165,000 | 236 | 28,800; 1,408 | 0.68 | 24 |

No run held every promise, and none lost or doubled a message. Refusals follow the other tenants more than the way, so only the costs can be compared.

- **Two fifths fewer datagrams save 0.10 of a core, and the carrier takes 0.37.** It must itself read and write every packet that the tunnel no longer does.
- **It is one more process that every packet waits for, twice.** On a full machine those waits grew to hundreds of milliseconds, and the one collapse at 1,200,000 a second was the carrier's.
  Its queue of 10,000 packets let them grow; a shorter one was not tried.

**Wrong guess:** a third of a core saved on each machine, from a correlation between a tunnel's time and its datagrams. The tunnels run over TCP, and already pack what they find.

## What else these runs showed

- **At 1,200,000 a second the failures are on the starved machines.** Counted by the second, messages with no end on a harmed machine had 598 of one run's 1.8 million refusals, and 22,933 of the other's 790,000. But they were only 40 and 44% of all messages.
- **In a collapse a third of the hosts' time goes on comparing paths** and on finding the peers that a report concerns: 17% of all processor time, by `perf` on 13 machines. Signatures take about 5%.
- Routers sent 230,000 to 780,000 hints of a dead link in a run, and up to 3.4 million busy notices. Replicas took 11 to 14 cores, where on calmer machines they took 5.
