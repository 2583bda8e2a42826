# What a message costs its two hosts

## The problem

At 16f9847 hosts spent 11 µs on a message, and the target was 5. The async API took 2 ms for a round trip
through three routers, against 0.3, and one sender reached 300,000 messages a second, against 1,000,000.
**The round trip is met. The other two are missed.** Every figure here is from a 32-core machine that was
also running compilers and other labs, so only runs made side by side can be compared.

## Where the time goes

A profile of 45 hosts at 100,000 messages a second, which is each host's share of a million at full size. It
was taken with the new sender, at 13 µs a message. No function had over 5%.

| Part | Share |
| --- | --- |
| The kernel: waking, and moving datagrams | 15% |
| AES-GCM, four times a message, over a third of it setting up keys | About 13% |
| The C library, mostly `memmove` and `malloc` | 14% |
| Sender, receiver, and the lab's load and checks | The rest |

The first three alone are over 5 µs. Each wake-up handles about 20 messages each way, with
[cold caches](cold-caches.md) for code and data alike. On the same busy machine, one hot session cost
the two hosts' threads 3.9 µs a message of 256 bytes, the kernel included.

## Each change by itself

24 networks and 1,440 endpoints at 60,000 messages a second, with the sizes of the peak. All variants of `dba40fa` ran at the
same time, for seeds 1, 2 and 3. Two copies of one program agree to about 2%.

| Variant | Hosts' cores | Kept |
| --- | --- | --- |
| As it is | 0.82, 0.82, 0.72 | |
| With accounts by member kept all the time (before `8132854`) | 0.82, 0.84, 0.74 | The change: 0 to 3% |
| With a session's paths behind pointers (before `aa4337a`) | 0.81, 0.83, 0.70 | The change, which gains nothing but is no longer |
| Without the latest keys kept expanded (before `1b69d2a`) | 0.80, 0.82, 0.68 | The change, which **costs** 0 to 6% here. It is for runs of packets in one session, where expansion was 5% of a profile |
| Sealing straight into the bundle (`6717d94`) | 0.81, 0.82, 0.72 | No: nothing gained, and the engine would hold a socket |

Against 16f9847, again side by side:

| MTU | 16f9847 | `dba40fa` |
| --- | --- | --- |
| 1,500 | 0.75, 0.67, 0.78 | 0.63, 0.57, 0.65 |
| 60,000 | 0.54, 0.49, 0.57 | 0.63, 0.56, 0.64 |

So hosts are 16% cheaper on real packet sizes, which [full datagrams](full-datagrams.md) bring, and **12 to 17% dearer**
on large ones. We did not split that between version 2 of the format and the new sender.

## The async API

`speed` on SCION's `tiny.topo`, 256 bytes. Each cell is the range of three runs, the variants taking turns.

| Variant | Median round trip, ms | 4,096 at once, thousands a second |
| --- | --- | --- |
| Deliveries passed on one by one (before `4539fcc`) | 0.21 to 0.58 | 305 to 399 |
| As it is | 0.22 to 0.45 | 322 to 417 |
| One sender's task wakes the others (`2844596`) | 0.27 to 0.44 | 324 to 438 |
| That, and the host's thread stays awake for 250 µs (`59aef4b`) | 0.28 to 0.55 | 346 to 454 |

In three runs at a calmer moment the round trip was 0.18 to 0.20 ms, and in others the rate was as low as 124,000.
The round trip's gain is mostly the routers', which no longer wait to batch in a small network. The last two
variants and sealing into bundles were removed in `c3a24a7`. The ranges overlap, so on a quiet machine the first of them deserves another try.

The sending host's thread is the busiest of the four, at 2.2 µs a message under that load. Much of it is
cache lines that cross cores: the command, the reply channel and the task that it wakes.

## Wrong guesses

- **"One record and fewer copies will give a quarter."** They gave nothing that shows. As in
  [the earlier rounds](cold-caches.md), a line that one function no longer loads is loaded by the next.
- **"Four of a round trip's twelve wake-ups are the hosts' threads, so let them spin."** No run showed a gain.
