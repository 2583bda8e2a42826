# One sender: its round trip and its rate

## Twelve wake-ups in a round trip

One message at a time took 0.49 to 0.52 ms on a quiet machine, against a target of 0.3. With everything held to a few cores it took
0.12 to 0.15 ms, so the time is not work. Application, host, three routers, host, application and back are twelve wake-ups (fourteen in SCION's
`tiny.topo`, whose core has two routers), and each must bring a halted virtual core back: 30 to 40 µs.

## The options

| Option | Of the fourteen, left | Outcome |
| --- | --- | --- |
| The hosts' threads poll for 250 µs (`59aef4b`) | 10 | Removed earlier: on a busy machine it showed nothing. On paper 0.35 ms |
| The caller's task runs the driver | 10 | Not built: the same gain, for a new design of the host |
| A setting that has nodes poll always | 2 | Not built: a core for each node, or no gain for those who do not set it |
| **Every node polls while two sources take quick turns** (`57651da`) | 2 | Kept |

Polling pays only where each packet answers the last, because only there does the delay set the rate. "The last gap was short", which is what
Linux's guest halt polling asks, would also hold for any stream of a few thousand packets a second, and cost each node a core.
An exchange shows more: its sources alternate. At a router those are two sockets; at a host, the socket and the application.

On a quiet 32-core machine the median fell from 0.485 to 0.195 ms (one run each), and a later build gave 0.189, 0.212 and 0.254 ms. With 64 messages at
once nothing changed, since their packets do not take turns.

## What failed

- **Sixteen turns were too few.** We reckoned that random arrivals take a turn with a chance of a half. But each message brings its receipt, which is
  a turn for free. At 1,000 messages a second a simulated router was awake in 2% of its waits. With 32 it is under 1% at any rate (`e9c88f8`).
- **Yielding on a busy machine.** The loop yields, since whoever is to answer may be waiting for that very core. Beside compilers a yield gave away a whole time slice,
  and the 99th percentile rose from 0.4 to 1.5 ms. A node whose yield lasts over 1 ms now sleeps in its waits for a second (`7dcbde3`). So the gain needs spare cores.

Links with a millisecond of delay never start it, so it serves only members that are close to each other.

## One sender at full speed

The target is 1,000,000 messages of 256 bytes a second, and **it is missed.** Three runs each on a quiet machine, taking turns, with 4,096 under way:

| Design | Thousands a second |
| --- | --- |
| The host's thread wakes each sender's task, by a lock and a system call | 582, 562, 590 |
| It starts one task in the senders' runtime, which wakes the others (`8d54449`) | 669, 666, 611 |

An earlier form (`2844596`) had one sender's task wake the others. That hangs them all if its future is kept and not polled, so the relay is a task of its own.

**What binds is the sending host's thread.** In a profile it was busy 79% of the time, the receiving host's 64%, the sending application 45% and each router about 30%.
Its 1.7 µs a message under the profiler are flat: a sixth each for AES-GCM and the kernel, a tenth for copies, and the rest for the sender's records, of which 4,096 do not fit the
second-level cache. So no one fix gives 1.5 times. Several messages in one packet would, but the sender's search for narrow paths relies on a small
message making a small packet. A second thread for sealing would move the limit to the receiving host. We built neither.
