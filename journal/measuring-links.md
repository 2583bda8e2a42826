# Measuring a link's loss

## The problem

With 25% loss on a member's own link for a minute, `doctor` said "No fault found". Routers counted packets, but no router knew how many the other had sent.
The aim: at 2%, name the link, the direction and the rate within 60 s, with no state per flow, no cost to forwarding, and no alarm for a link that is only full.

The hard case is the idle link. Hosts leave a lossy link, and a spare never had traffic. It carries 2.3 keepalives a second, so at 2% a minute loses 2.8 of them, and none in 6% of minutes.

## Options

| Option | Why not, or what it gave |
| --- | --- |
| Count gaps in the far end's keepalives | Works with any neighbour, but a busy link skips keepalives, stock ones jitter, and an idle link gives too few. Not built |
| Counters behind BFD's 24 bytes | Our parser skips them. gopacket's, which the stock router uses, refuses a packet whose length differs. Read, not tried |
| Counters in the flow label | 16 free bits wrap in 30 ms on a fast link, and leave no room for the way back. The label only announces the ability |
| Gaps in the bundles' numbers | They count per thread, not per link, and are absent with `--plain` |
| Probes all the time | 40 a second on 10,500 link ends, each a wake-up. Not built |
| **Packet counts in a report every 2 s, topped up** | Chosen. It is RFC 6374's direct loss measurement. All traffic is the sample, and the counters were there |

Topping up has two steps. Copies of the report bring an idle link to 8 packets a second; they leave as one train every 6 s, so they cost one system call. A link with traffic sends no train: its report shares a datagram. By arithmetic, a first loss then comes within 42 s in 99.9% of cases, against 85% with keepalives alone.
A first loss turns on 40 probes a second for 10 s. Reports are no sign of life, so that failover behaves as before.

Three things would have given false alarms or wrong rates:

- **Packets in flight on other threads and lanes** make the difference waver. Only a rise that lasts two steps and sets a new high counts.
- **A full queue** really loses packets. It is told by the reports' one-way delay above its floor, and by the sockets' own counts of overflows. Those seconds are counted apart.
- **Calm time before the fault** dilutes the rate, worst where heavy traffic then leaves the link. A lossy link's rate starts after its first lossy second.

My first version forgot its window whenever the link changed state. At 25% BFD drops an idle link about every 30 s, so the alarm would have come and gone. Now only the outage is left out.

## Figures

Two real routers in virtual time, 1,000 seeds a row, until both ends name the link
(`cargo test -p tessa-router --test routers seconds_until -- --ignored --nocapture`):

| Packets a second | Loss | Seconds: median, 99%, worst | Over 60 s | Rate when first named: 5%, median, 95% |
| --- | --- | --- | --- | --- |
| 2,000 | 2% | 7, 9, 10 | 0 | 1.7, 2.0, 2.3% |
| 100 | 2% | 7, 10, 12 | 0 | 1.3, 2.0, 2.9% |
| None | 2% | 20, 45, 62 | **1** | 1.3, 2.1, 3.7% |
| None | 25% | 10, 16, 20 | 0 | 20, 25, 30% |
| None | 1% | 38, over 120, over 120 | 192 | 0.8, 1.1, 1.9% |

On real processes, one run on an idle link at 2%: 13 s, and 2.3%.

No router called a link lossy in `small/overload-cut`, `spares`, `thin-line` or `heavy-flow`, one run each, although queues dropped up to 63%. Nor did any of 1,600 idle directions lose a packet.

Cost, on two cores of a busy machine, in turn with the commit before:

| | Before | After |
| --- | --- | --- |
| `router_load`, plain neighbours, thousand packets a second per core, 5 runs | 175 to 211 | 183 to 220 |
| The same with bundles, millions, 21 runs | 2.40 to 3.47, median 3.06 | 2.39 to 3.33, median 2.69 |
| Its user time over its kernel time, which the machine's speed does not move, 4 runs | 1.12 to 1.33, mean 1.23 | 1.19 to 1.30, mean 1.25 |
| 80 idle routers with 400 links, cores, 2 runs | 0.106, 0.112 | 0.116, 0.130 |

The machine's speed swung by 40% between runs, so the second row decides nothing, and the third is the evidence. Forwarding gained one subtraction for each train, and nothing for each packet.

Those figures are of trains of 12 copies every 2 s. I took the trains for the idle cost, and made them 36 every 6 s, which finds a loss as soon. **That guess was mostly wrong.**
Beside a build that sends no reports, idle routers then cost 10 to 15% more in four samples, and 5 to 7% in two with the labs started in the other order. So about 4 points of both figures come from the order.
The profile has no peak: the meter and its decoding are a twentieth of the difference, and the rest is further rounds, with their sleeps, polls and readings of the machine's load.
**Idle routers cost about 9% more,** which would be 0.13 cores for all 420 members. That is the price of the idle link's minute. The rarer trains stay, since a full machine pays by the train.

## Probes filled a thin line

Probes are 40 packets of about 115 bytes a second, or 37 kbit/s, whatever the line. On one of 64 kbit/s, an answer of 22 KB overflowed the queue, that loss
asked for probes, and they kept the queue full, which asked for more. QUIC gave way and the probes did not. I had checked that a full line is not *called* lossy, but not what measuring takes from it.

The rule now: **only spare room is topped up.** A router whose latest report from its neighbour took 25 ms longer than the quickest says `is_crowded`. It then gets one report every 2 s, and neither copies nor probes.
That loses little, since losses at a queue are not held against the line anyway. The last report of a train is not judged, since it waits behind the train itself.

`test_large_answer_crosses_a_thin_line.py`, 12 to 42 copies at once, at a load of 150 to 230 on 32 cores:

| Build | Failed | Seconds for the answer: median, worst |
| --- | --- | --- |
| Before link reports (a3610eef) | 0 of 48 | 5.6, 9.2 |
| Trains every 2 s (07363d2c) | 12 of 12 | Over 40 |
| Trains every 6 s (49fd117a) | 10 of 12 | Over 40 |
| The same with this rule | 0 of 72 | 5.6, 10.7 |

`measuring_leaves_a_full_thin_line_to_its_traffic` plays it in virtual time, and fails without the rule. Two other rules were not built:

- **Probes only make up a rate in bytes.** A link with a few large packets a second would get none, and too few samples to be named.
- **A queue ends the suspicion.** One late report would then cost an idle link its wait for another first loss. As it is, the next prompt report brings the probes back.

## `paths --probe`

My first pace was 50 requests a second on each path. A sound path then showed 22% loss: a router's budget of replies is by socket, and SCMP has no port, so a whole machine shares 500 a second. Routers of 0.4 do the same, so the command keeps to 400 in all.

## What stands in the way

- A first loss on an idle link at 1% takes too long, and ten losses need more than the 30 s window. More probes, or a longer window with a slower all-clear, would mend that.
- A router probes ten links at a time. If all its 25 idle links lose 2%, each gets about 24 packets a second, so naming takes longer. Not measured.
- A filter that drops whole trains before they are split, as nftables does on loopback, leaves an idle link with its keepalives alone until the first loss.
- A line that is overfull from its first report on has no floor to tell its queue by, and is called lossy until the queue drains once.
- A policer has no delay to tell it by, and is called lossy.
- A line whose delay rises by over 25 ms for good counts as crowded until the window has forgotten the old delay, and longer if it is busy. One that jitters by that much is probed only part of the time. Neither was measured.
- A policer shows no queue either, so probes still take their 37 kbit/s of a thin one.
