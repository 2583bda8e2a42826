# Cold caches: what a message costs when 2,700 processes share a machine

## The problem

Alone on a core, a router forwards a bundled packet in 0.14 µs. In the full lab at 350,000 messages a
second, routers took 15 cores: 180 µs for a wake-up that handles about 7 datagrams and 50 packets.
Hosts took 8.5. The profile was flat, and its top entries were whatever first touched a page.

A small C program of 900 processes, each sleeping 8 ms and then following a chain of pointers, gave
the prices:

| | |
| --- | --- |
| A wake-up that does nothing | 27 µs |
| A cold cache line in a page already touched, or in a huge page | 160 to 220 ns |
| A cold line in a small page not yet touched | 420 to 450 ns |

So everything is cold at every wake-up, and instructions hardly count. Over half of a router's time
is the kernel's, nearly all of it per datagram.

## How we compared

Single runs on this machine differ by more than any of the gains below. So four labs of 105 members
ran **at the same time**, one variant each, at 80,000 to 120,000 messages a second. Two copies of one
variant then agree to about 2%. The figures are CPU time per wake-up, from the scheduler's own counts.

## The rounds

| Change | Routers | Hosts | Kept |
| --- | --- | --- | --- |
| An emulated link holds only datagrams whose delay has not passed, and reads its faults only after a change (`03fb66d`). Lab hosts merge their flows a stretch at a time (`624d20b`) | -4% | -7% | Yes |
| Busy sockets leave the epoll set; recent senders go to a log in place of a hash table; hosts' heaps in huge pages (`c795b63`) | -3% | -6% | Yes |
| A bundle's sessions are prefetched together; AES keys are expanded for each packet (`8d1bce7`) | 0 | -5% | Yes |
| Code in huge pages (`affa503`); replicas -15% | -5% | -6% | Yes |
| Every heap in huge pages, by a preloaded library | -6% | -11% | No: 8 MiB more a process, 20 GiB at full size |
| mimalloc | +1% | -2% | No: twice the memory |
| mimalloc with huge pages | -2% | -14% | No: 8 MiB more a process |
| Routers' heaps moved to a huge page's boundary | 0 | | No |
| No address randomisation, so that processes share branch history | -2 to -5% | -4 to -6% | No: the lab should run the program as it is deployed |
| Pinning each process to one core (full size, switched in one run) | -1% | 0 | No. Pinning to groups of four tipped the lab over |

Those that were not kept needed no change to our code, apart from three lines for the routers' heaps,
so they have no commit.

No round gave what its profile promised. The second removed entries worth 14% of the routers' samples
and gained 3%: a line that one function no longer loads is loaded by the next.

## What binds

The number of wake-ups and datagrams, which the [batching wait](batching.md) sets. At a given wait
they grow far more slowly than the load. One full-size run at 12 ms took 22 cores for 500,000 messages a
second and 27 for 750,000; at 16 ms, 25 for 750,000 and 26 for 1,000,000.

One socket for all of a router's links would make the kernel's share warmer. We did not build it:
each link's own address is what firewalls and fault scripts name.

## Wrong guesses

- **"Huge pages gain nothing, as the host backs the guest with small ones."** That came from idle labs
  with no like-for-like control, where 5% could not show. The C program disproved it in a minute.
- **Huge pages are free.** Backing a new one takes this virtual machine about 7 ms. At 1,000,000
  messages a second the hosts asked for 550 in the first 0.8 s, which took 30% of their time and tipped
  the run over. They now touch that memory before time 0 (`e8d7d67`).
- **A profiler shows where the time goes.** At 500 or 2,000 samples a second it saw under half of the
  routers' time. Its own timer interrupt woke the sleepers, and they were done before the next.
  It takes 15,000 a second, on a few cores.
