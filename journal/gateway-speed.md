# A payment stays on its thread

**Problem.** With durable keys, a pair of gateways on four cores each carried 20,000 to 27,000 payments a second, where 0.3 carried 31,000.
The target was 50,000 with a p99 under 20 ms. [Earlier variants](gateway-log.md#speed) had gained nothing, and every core was a third idle.

Two faults hid each gain.

- **The receiver gave its POSTs to its busiest thread.** A request that is alone stays on the first thread, but requests were counted only once they had started. A sync releases up to 256
  together, so each looked alone. That thread had 10,900 samples in a profile and the others 4,100; since the mend it is 6,600 and 4,500.
- **The benchmark's application shared a runtime with its clients.** Once those fell behind, it answered late, and held all of the receiver's slots. Each now has threads of its own.
  So the figures here cannot be compared with earlier ones.

`gateway_load --rate 50000 --seconds 4`, on 32 quiet virtual cores (AMD EPYC, no AVX-512), one run each. All rows have both mends, no task for each call, and
wake-ups between threads that share a system call. [A patch](patches/gateway-switches.patch) has the switches.

| Variant | A second | Cores: sending; receiving | Kept |
| --- | --- | --- | --- |
| Keys go to threads by their hash; the C library's allocator | 27,081 | 3.24; 2.36 | |
| mimalloc for blocks under 10 KiB | 31,057 | 3.28; 2.47 | Yes |
| **And a key goes to its request's thread.** The rows below build on this one | **39,565** | 3.41; 2.88 | Yes |
| 1,024 slots for one member | 36,348 | 3.44; 2.86 | No |
| Huge pages | 36,260 | 3.28; 2.80 | No |
| Four HTTP threads | 38,449 | 3.57; 2.92 | No |
| Clients keep to 600 connections | 36,589 | 2.90; 2.59 | |

The third row is the patch that had gained nothing while the receiver was the limit. It needed one change: keys that stay for days are still placed by their hash, or
one client's batch would claim every bucket for its thread.

| As kept | Acknowledged | Median; p99, ms |
| --- | --- | --- |
| 31,000 offered | All | 10; 174 |
| The same with `--audit` | All | 20; 47 |
| 40,000 offered | 38,886 a second | 57; 251 |

A lone payment gained 1.8 to 3.1 ms in four runs (median 2.6), and 3.8 in the one with `--audit`.

## The limit that was met

**50,000 is missed.** The sender needs 86 µs a payment, and four cores give 80 at that rate. Its profile on a busy machine, before the third row:

| Share | |
| --- | --- |
| 27% | The kernel under the HTTP threads: a read and a write on TCP, and waking threads |
| 9% | Allocation, nearly all of it a cache miss on the next free block |
| 44% | Their own code, hyper's and Tokio's. No function has over 2.2% |
| 13% | The host's thread |
| 7% | The log's thread, in memory. On the disk it was 13% |

The table's lock was a wrong guess: look-ups, puts and waiting for any lock are 2% together. So was the one host thread, which is under half busy.
Next would be fewer allocations and tasks for each payment, and fewer syncs under load. 100,000 needs more cores, or several payments in one request.

## Beside others

In turn on the same 12 cores of a busy machine that shared its disk: four for each server, and four for the load. All messages have 2,425 bytes.

| | Load | A second | Servers' CPU for each, µs |
| --- | --- | --- | --- |
| An nginx pair, which stores nothing | 256 callers | 72,042 | 92 |
| One NATS 2.12 server with JetStream, 32 streams, syncing each message | 256 callers | 14,691 | 179 |
| A pair of gateways at 6efffa32 | 40,000 offered | 11,006; 10,269 | 330 |
| As kept | 40,000 offered | 21,891; 19,775 | 260 |

There a lone payment gained 6.0 to 6.6 ms before, and 6.9 to 7.1 now. The gateway got answers, names and an outbox between the two.

## The other tools

Two links of no delay, six quiet cores, medians in ms. None has a gap to close: `send` takes its files one at a time by contract, and `recv --out` has each on disk before it acknowledges it.

| | 0.3 | Now |
| --- | --- | --- |
| `paths`, 36 possible | 11 | 10 |
| `send`: one file of 1,700 bytes; 1,000 of them; 16 MiB | 17; 441; 115 | 15; 442; 104 |
| The same to `recv --out` | 20; 3,579; 159 | 22; 3,495; 182 |
