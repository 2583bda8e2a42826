# What an unprivileged router can still save

**Problem.** The 904 routers take 13 to 15 of 32 cores at any rate, over half of it in the kernel. **Nothing here was kept:** all the changes together save 3% of that, and the largest needs hand-written system calls.

## The kernel's side

One profile at full size, of 9b4edb0d, overloaded at 1,000,000 a second. It sees only 7.5 of the routers' 12.3 cores, since [its own timer ends their naps](cold-caches.md), and so understates the wake-ups.

| Part | % of routers' samples | Can a process avoid it? |
| --- | --- | --- |
| Copies out of and into the kernel | 6.7 and 4.4 | No. By my reading of the kernel, loopback copies a zero-copy send too, and spliced pages tell nobody when they are free again |
| Zeroing new buffers (`init_on_alloc`) | 7.2 | No. The copy would meet the same cold lines |
| Finding the receiving socket, queueing there and waking | 4 | No |
| Polling, with its look-ups of files | 2.5 | The reads need most of those lines anyway |
| Checks of user copies | 1.4 | Partly, with one part for each train, which [gained nothing](the-last-percents.md) |
| Routes, checksums, time stamps and control messages | Under 0.5 each | Too small |

No other function of the kernel has 2%.

## Each change by itself

Sixty members on 5 cores, with each router of a lab running one variant, in rotation over four or six runs. The error is 0.3 to 0.5. `patches/waking-switches.patch` is for 807b93e9.

| Change | Routers' time, % |
| --- | --- |
| Reads, sends and polls go to the kernel without the C library | -1.1 |
| The nap too | 0.0 |
| The stack, the receive buffer and the lab's shared words are prefetched on waking | +0.7 |
| No deadline is worked out before a nap, and no `exp` without a stall | 0.0 |
| Prefetching begins before the clock is read, and a read counts no reference to its socket | -0.9, with an error of 0.9 |
| **All of those** | **-3.3;** hosts -1.7 |
| No trimming of the heap | -0.6 |
| That, and the heap in huge pages | -1.4, for 1.6 MB more |
| That, and the stack and the receive buffer too | -2.7, for 3.5 MB more |
| Without the send queues' prefetch | +0.7, so it stays |

The first five add up to less than their total, so part of that may be the code's layout. The first is assembly for one processor.

Keepalives beside traffic and the copy for an emulated delay were only estimated, at 1 to 2% of routers each. Idle routers were not looked at.

**What stands in the way** is as before: about 580,000 sends and 66,000 wake-ups a second at 500,000 messages, each on cold lines that a process cannot load ahead, since they are the kernel's.
