# Hosts toward the floor, and under overload

## The problem

Hosts take about 10 of the 13 µs that one more message costs at full size, and two million a second on 32 cores needs half of that.
Offered twice its capacity, the network's goodput also decayed from 1.2 million to 0.6, while memory grew.

**The half is missed.** Hosts take 0.90 of what they took at full size, and a twentieth less again on processors without AVX-512.
A bare relay with the same sockets and ciphers takes 4.9 µs in hosts [on that kind of machine](where-the-time-goes.md), so half would be the floor itself.
At twice its capacity goodput no longer decayed, in one run.

## How it was measured

A lab of 50 members and 3,000 endpoints ran on five cores, beside compilers, at 120,000 to 200,000 messages a second. Its hosts have the full size's flows (436 against 390)
and messages a flow, but only 50 peers against 184.

Separate runs differ by a tenth. So **both builds ran in one lab:** a preloaded library (`patches/half-of-the-hosts.c`) had every other host start the second build, and a second run swapped the halves.
The ratio of the halves' CPU times, averaged over both, cancels the machine and the hosts' unequal loads. A build against its own copy gave 1.013.

## Where a host's time goes

By function, so inlining blurs the rows by a point or two. The machine has no cache counters: "loading" is the time in code that only looks sessions up and asks for their memory.

| Share of hosts' time, % | Before (a3610eef) | After (a92bd56f) |
| --- | --- | --- |
| The kernel: half of it `sendmmsg` | 14.1 | 15.8 |
| AES-GCM, with AVX-512 | 11.7 | 12.8 |
| The sender's sessions and messages | 11.9 | 11.0 |
| Its rules: recovery, health, admission, steering | 6.9 | 8.0 |
| Loading | 8.7 | 6.8 |
| The lab's generator, checks and notes | 8.6 | 9.4 |
| The receiver | 7.8 | 5.6 |
| Headers, checksums and bundles | 6.2 | 8.5 |
| Copies | 6.5 | 4.1 |
| Timers | 4.7 | 4.4 |
| Allocation, and counts of references | 4.6 | 3.6 |
| All else | 8.2 | 10.2 |

The lab's collector adds 0.55 µs a message at full size. Misses in the cache are spread over some forty places, of which none has 1%.
Sealing and opening 27 bytes takes 262 ns and 280 bytes 314, so the cipher's cost goes by packets.

## Each change by itself

| Change | Hosts' CPU, each a pair of runs | Kept |
| --- | --- | --- |
| A batch's next sessions load while one is handled, where all had loaded first. Sessions' timers are a tournament, not a search tree (200a947a) | 0.953 | Yes |
| Events are handed over in place. Messages in parts, and the lab's bodies, come from reused blocks. The next vacant slot is loaded (3c574f02) | 0.912 with the row above | Yes |
| A lab host's whole heap is in huge pages (a92bd56f) | 0.988, 0.940, 0.968 | Yes. It takes about 2 MiB more a host |
| **All those at full size,** 600,000 a second, waits of 17 ms, with link-time optimisation | **0.903** | |
| ring's AES-GCM in place of aws-lc's, with AVX-512 hidden | 0.947, 0.957 | Yes |
| The same, with AVX-512 | 0.966, 1.004 | |
| Loading routes, candidates, links' accounts and due peers too | 1.005, 1.013 | No: most messages need none of them |

**Huge pages.** glibc asks for them only from the heap's second or third on. Sessions, keys and paths are made first, so they lay in 3 or 4 MiB of small pages, and only buffers in huge ones.
The sign was that the first prefetch of each record stalled, as it does for a walk of the page tables.

**The cipher.** aws-lc has wide AES instructions only with AVX-512. The slower machines have them without it, and ring, which QUIC already links, uses them. It does not wipe keys, so ours overwrites them.

| ns to seal and open so many bytes, hot | 27 | 280 | 1,052 | 1,300 |
| --- | --- | --- | --- | --- |
| aws-lc; with AVX-512 hidden | 262; 419 | 314; 609 | 443; 1,173 | 465; 1,309 |
| ring | 302 | 360 | 528 | 595 |
| graviola | 293 | 353 | 500 | 542 |
| RustCrypto's aes-gcm | 820 | 1,774 | 3,100 | 4,943 |

## One session for two hosts: not built

At full size 200,000 flows use 94,334 pairs of hosts. So many messages meet in one wait, at two million a second:

| Wait, ms | 8 | 16 | 32 | 48 |
| --- | --- | --- | --- | --- |
| In a flow, which already share a record and a receipt | 1.22 | 1.34 | 1.52 | 1.68 |
| In a pair of hosts | 1.35 | 1.59 | 1.99 | 2.35 |

So at 32 ms a quarter fewer records would be loaded, and a quarter fewer receipts sent. `patches/shared-packets.patch`, for 6f39ee16, is a prototype of the shared packets: what one flush
has for one path and host leaves together, up to 1,400 bytes. Three variants took turns each half second. About 2.8 messages met in a pair of hosts, **which flatters it.**

| Against no sharing, two runs of 40 s | Hosts | Routers | Bytes |
| --- | --- | --- | --- |
| A flow's packets share | 1.044, 1.045 | 0.982, 0.981 | 0.985, 0.979 |
| A pair of hosts' do | 1.019, 1.010 | 0.934, 0.939 | 0.915, 0.911 |

That is 2.5% of both together. The prototype copies each packet once more, and still seals each by itself. Without either, and with one record, I estimate 10% of hosts and 4% of routers at 32 ms, and half of that at 16.
The relay gained 17% because packets are all that it has. Against that stand a second format beside 0.4's, and small messages in large packets, whose loss by size the sender would misread.

## Overload

| What made a message dearer | Now |
| --- | --- |
| The lab made each body, and then had it refused | It asks first, by `Driver::refuses` |
| Every 5 s a node freed all its receive pages, and a host its outbox. That was 63% of hosts' page faults in a small lab without huge pages | They keep what the last 5 s have needed. Routers too |
| A queue of notes began again only when it was empty, and otherwise took fresh pages of its file for ever | It writes into pages that have been read. The reader's way of emptying it is gone |
| The checker searched each flow's thousands of runs from the middle | From the end |

Single runs at full size, on machines without AVX-512. None has the sender's [small share for trouble](../docs/internals/failover.md).

| Offered; build | Delivered a second, over 20 s | Unknown | Hosts' heaps grew, after the first reading, by |
| --- | --- | --- | --- |
| 2 million; a3610eef, [as measured before](where-the-time-goes.md), without larger batches or link-time optimisation | 757,000 | | |
| 2 million; 33357ef1 with all that was kept above but the cipher | 840,000 to 1,110,000, and 970,000 at the end | 0 | 2.0 GiB, of which 0.7 after the sixth second |
| **3 million;** f9970836 with 200a947a and 3c574f02, so only the first and last rows above | **590,000, falling to 165,000** | 182,101 | 3.6 GiB, evenly |

**What stands in the way.**

- **Comparing paths.** It was 10% of hosts' time at two million and 18% at three, and routers' signatures about 4 and 8%. At three million replicas also went from 3 cores to 9.
- **The onset.** No host refuses in the first 0.7 s, since its credit binds only from its second long wait. What it has taken by then keeps delays at seconds.
- **Memory is not flat.** At two million the lab's collector gets half a core and needs about one. Its backlog grows by 90 MB a second, and clearing those pages takes 2% of hosts' time.
  Loading the ends of flows' runs ahead only moved their time: 0.41 µs a message against 0.40.
- **The first second** has the longest delay because every lease has ended before time 0. A first message waits for a liveness probe, and so takes three trips.
  Its profile is much like any other second's. In the small lab the slowest took 330 to 430 ms in the first 0.4 s, and 120 to 230 after.
  Renewing leases just before time 0 would hide that, and a real peak would still have it, so the lab does not.

## Leads

- One message in five has its session woken 250 ms later, to ask for an acknowledgement that came in that same receipt. That is about half of the timers' row. It changes the sender's pinned runs.
- A comparison of paths takes 117,000 instructions, which is four messages' worth.

## Wrong guesses

- **"Loading ahead will hide all of its tenth."** It hid half. The prefetches now stall by themselves.
- **"A starved host's admission queue is what grows."** It took under 4% of the fresh pages. Buffers took most, by being freed and grown again.
