# A calm message in hosts, and the lab's collector

**Problem.** At 2,000,000 a second hosts take 14 of 32 cores, and the collector falls behind. The aim was a quarter less in hosts, and fewer packets for routers.

**That is missed.** Hosts take about 0.91 of what they took: 0.937 ± 0.011 measured at full size, and 3% more in a small lab. Routers carry the same packets and bytes.
No change that was kept moves the sender's pinned runs. All figures are of one kind of AMD EPYC with AVX-512, and none is of the profile-guided build.

## How it was measured

The small lab has 60 members on five cores, beside compilers and other labs, at 200,000 messages a second. That is about each host's share at full size.

- **Halves:** [both builds in one lab](hosts-toward-the-floor.md), and then swapped. It is good to about 1.5%. At full size there was one run, at 1,000,000 offered and 944,000 delivered,
  and a fit took out each host's load.
- **Switches:** each host draws its variants every 0.4 s, and a fit takes out the host, the moment and the load (`patches/calm-message-switches.patch`, for 2f932bf0 with `no-wake-for-what-has-come.patch`).
  45 s give errors of 0.15 to 0.6%. Each row has a run at 200,000 a second and one at 100,000. This is much the better tool.

## Where the time goes

A profile of 9b4edb0d at full size, 2,000,000 offered and 1,234,000 delivered, in shares of hosts' time. No instruction had 1%.

| | % |
| --- | --- |
| The kernel | 14 |
| Looking sessions up, and asking for their memory | 14 |
| AES-GCM, of which the whole blocks are 4 | 10 |
| Taking acks; comparing paths | 8; 8 |
| The lab's generator, checks and notes | 7 |
| Copies | 5 |
| Timers of sessions and peers | 3 |

By reading the code, a message is copied four times between its body and its delivery, now three, and twice more by the kernel. One that fits a packet allocates nothing.
It is sealed and opened 1.11 times as data and about 0.65 times as a receipt, and I estimate that it touches 200 cold lines.
Clearing new huge pages took under 1% of hosts' time in each of the first seven seconds.

## Each change by itself

| Change | Hosts' time | By | Kept |
| --- | --- | --- | --- |
| Prefetches ask for the second cache (2be94abd) | 0.969; routers 1.008 | Halves | Yes |
| Tables' entries are loaded ahead of their lookups, loading goes on through a whole train, and the generator is trimmed (2f932bf0) | 0.956 | Halves | Yes |
| **Both, at full size** | **0.937** | Halves | |
| Packets are sealed in the queues that the socket sends from | -2.1; -2.1% | Switch | Yes |
| A key moves to the first cache just before its use | -1.0; -0.8% | Switch | Yes |
| So do a session's and a peer's records | -0.4; -0.7% in one form, and nothing in another | Switch | No |
| So does the room of the next message, event and packet | -0.5; -0.1% | Switch | No |
| No wake-up for an acknowledgement that has come | -0.8; -0.4% | Switch | No: see below |
| No note of an acknowledgement that the floor implies, which saves 7 bytes a receipt | -0.3; +0.2% | Switch | No: see below |
| All of a long receipt's messages are loaded; eight packets in flight in place of two | 0.0; -0.1% | Switch | No. Both were in 2f932bf0 |
| The records of a path's links are loaded; steps are two turns apart | +0.2; +0.3% | Switch | No |
| The driver's record is loaded on waking; its stack | -0.3; -0.4%, as much as a switch that does nothing | Switch | No |
| 5,000 lines of hot code are loaded on waking, at 60,000 a second | 1.010 | Halves | No |

**The second cache.** A C program that loads 60 cold lines for each item, three items ahead, pays 950 ns an item if it asks for the first cache, and 430 to 490 ns if it asks for the second.

**Sealing in place** had [gained nothing before](cost-of-a-host.md), at 20 messages a turn. A turn now has up to 200, and the copy's buffer is cold. The engine uses the underlay's own outbox, so it still holds no socket.
The first of its two runs was overloaded, and refused 45%; the machine's load was 370 then.

**The collector** judged each note through a list, a copy and several decisions on its kind. It now reads notes where they lie, and the four frequent kinds have code of their own. It checks the same.
It took 0.37 cores at 1,000,000 in the run above, and 0.49 in an earlier, profiled run that was overloaded. **That is no like-for-like figure,** and whether it keeps up at 2,000,000 was not measured.

## What it costs: a lone host that receives

`host_load --members 8 --seconds 4 --cores 2 --threads 1`, at 120,000 a second, with all that was kept and with none, in turn on a shared machine. All runs kept up.

| Cores in the host's thread | With | Without |
| --- | --- | --- |
| Sending | 0.51, 0.60 | 0.62, 0.55, 0.66 |
| Receiving, nine runs each | 0.39 to 0.51; mean 0.44 | 0.36 to 0.45; mean 0.40 |

**So a lone host probably pays a tenth more to receive at that rate.** The cause was not found: in one pair of profiles, the growth was spread over the scheduler, system calls and the receiver.
My guess is that it reads few packets at a time, so it gains little from loading ahead, and now reads each header twice. Its greatest rate was not measured.

## The wake-up after 250 ms

`patches/no-wake-for-what-has-come.patch` wakes a session only if a message that the receipt completes is still unsettled, or an earlier one. The switch understates its gain, since most of that falls into the next 0.4 s: I estimate 1.5%.
The test that [stopped it before](flat-hosts.md) passes. But with it, the shorter receipts and another order of packets in the simulator, six other tests with pinned seeds changed their verdicts, two of them expected failures that passed.
Whether any is more than chance needs the trials on fresh seeds, for which there was no time.

## Receipts that ride together: not built

By [the earlier model](hosts-toward-the-floor.md), one packet for a pair of hosts has a quarter fewer receipts at a wait of 32 ms, and 15% fewer at 16. That is 9% of all packets and 3% of the bytes.
I estimate 3% of routers' time at 2,000,000, and nothing in hosts, which still load each session and its key. Against it stand a second format with its announcement,
and hosts with several threads, which sort packets by their one session. A receipt cannot ride with data, since it must return by its packet's path, and the other direction chooses its own.

## What stands in the way

- **A turn has a fixed cost.** The same hosts took 8 µs a message at 200,000 a second and 23 µs at 60,000, with shorter waits. That profile is as flat, and loading code, stack or driver on waking changed nothing.
- **The rest is spread thin.** After these changes no file of ours has 4%, and the first lines of a key still stall with a prefetch two packets ahead.
- **A lead:** about 2% goes to peers' timers that fire with nothing overdue, since an ack does not move a flight's time on.

## Wrong guesses

- **"Twice as many misses at a time halves the loading."** It saved 3% of 14.
- **"A waking host waits for its code."** Tiny functions have large shares then, but loading the code did not help.
- **"Long receipts wait for their messages."** One instruction there has 0.6%, but loading them all gained nothing.
