# An excess of batches, and a lone payment's syncs

**Problem.** Offered 160,000 payments a second in batches, a pair acknowledged 17,000 in whole batches; offered 60,000, all. The only bound was the room for bodies, 57,000 payments.
It refused single requests, after their batch had been read, parsed, decoded and looked up, and so spoilt nearly every batch.

All figures are from `gateway_load` on 32 quiet virtual cores (AMD EPYC, no AVX-512), built without LTO, with 3 s of load and one run unless more are listed. Batches have 50 payments and each end 10 cores.
The two sittings had different machines. [A patch](patches/gateway-locks-switches.patch), for e7f5b015, has the second's switches.

## Options

| Option | Why not |
| --- | --- |
| A fixed number of batches under way | The best measured, below. But a member that is down or 300 ms away fills it, and stops all others |
| A window for each member | A bank that pays a hundred members gets a hundred windows |
| Begin a batch only when its thread is idle | The queue may be at the host or the receiver. No thread was over 80% busy |
| Refuse at once, with no line | A client with eight connections of 500 would be refused although it waits for each reply |
| **Count the payments that stand in a queue, and have batches wait for that** | Chosen: `http/backlog.rs` |

A member's queue is what it has under way, less its rate times its quickest payment's time, and no more than it has decided in 250 ms. The price: a spread of answers' times passes for a queue,
so with a mean 100 ms above the quickest, batches carry 40,000 a second (arithmetic, not measured). And below 16,000 a second nothing is held back, as before.

| Offered | Before (first sitting) | 100 batches at most (first) | Chosen, with its first line (second) |
| --- | --- | --- | --- |
| 60,000 | 59,700, p99 92 ms | | 58,100, p99 47 ms |
| 75,000 | | | 51,200 |
| 100,000 | 47,400, p99 2.1 s | | 49,700, p99 0.43 s |
| 160,000 | 17,100, p99 2.7 s (under the profiler) | 71,000, p99 96 ms | 50,800; 45,400; 50,800, p99 0.41 to 0.46 s |
| 250,000 | | | 47,900 |
| Groups on 12 cores, 100,000 | 26,500 to 28,000 ([earlier](payments-in-batches.md)) | 34,800, with four times the slots | 33,600; 27,900, p99 0.7 to 0.8 s |

**The first line was a fault.** It was a fair lock, which each batch passed to the next. The next had to wait for its own thread's turn, so the line moved by about 1,000 batches a second, whatever their size.
It showed when the limit on the queue was lifted and nothing changed (44,700), with threads half idle. Each batch now finds its own place from two counters, for which it is parsed before it waits.
`a_batch_on_a_busy_thread_holds_up_none_behind_it` holds that. The last column was measured before this mend.

## Locks

Sampled context switches, on a busy machine, showed where HTTP threads sleep. At the sender it was another thread's side (257 samples) and the log's table (178). At the receiver it was the slots (208) and the table (146).

Keys shared 65,536 claims by their hashes, so with 8,000 under way one in eight went to another thread's side. Claims are now exact. The first line capped the runs with batches, so they show little.

| Change | Without batches, 4 cores | 160,000 in batches | Kept |
| --- | --- | --- | --- |
| Shared claims | 24,900 | 54,900 | |
| Exact claims | 25,600 in turn with that; 28,800; 28,800 | 50,800; 45,400; 50,800 | Yes, though no gain was shown |
| And spinning before the table's and the slots' locks | | 46,200; 47,500; 54,800 | No |
| And the pace counting quick answers in one step | | 51,600 | No |
| Both | 31,600 | 58,500; 45,800; 55,400 | No: too few runs. The first to try again |
| Four times the slots | | 66,100 against 71,000, with 100 batches at most | No |

The rest of the profile is flat. The sender takes 80 to 90 µs for a payment in a batch, of which allocation and copies are 7% each. Parsing the batch is 8%, and the log's thread 8 to 20%.

## A lone pair against 0.4

| `--seconds 4 --rate 50000`, in turn | A second | Added to a lone payment, ms |
| --- | --- | --- |
| 0.4 | 28,800; 30,000; 27,000 | 3.9; 3.9; 4.3 |
| Now | 28,800; 25,600; 28,800 | 4.1; 5.3; 4.8 |

The second pair of runs waited 8 s for the machine's processors. With `--cores 10` it carried 49,600 with a p99 of 26 ms. Two groups added 5.4 ms.

In the first sitting 0.4 added 3.53 ms, and this code 3.62; with one side 3.70, so the split is not the cause. **With the logs in memory it was 1.17.** The other 2.45 ms are eight syncs in a row:
two records at each end, each with its [tag](noticing-a-restore.md). In a loop, on that disk (ext4 with no journal), in µs:

| | The segment | The tag |
| --- | --- | --- |
| As it is | 179 | 187 |
| Zeros written ahead | 178 | 183 |
| That, with `O_DIRECT` | 238 | 231 |
| `fdatasync` for the tag's folder | 202 | 198 |

So 2.5 ms needs fewer syncs, and each that could go gives a promise up. Acting before the tag is synced would gain about 1.2 ms, but a restore after a power cut at that moment would go unnoticed. That was not built.
