# Signed receipts

This design was set aside, and is in [a patch](patches/receipts-nat-and-batches.patch). The product [makes receipts on request](receipts-on-request.md).

## The problem

A session tells each gateway who it talks to, but its keys are symmetric, so neither end can show a third party what the other said. The audit record is its owner's word.
A dispute needs something that outlasts the keys and the network: certificates live for three days, and a payment is disputed after months.

## Where the certificates travel

A chain is 976 bytes here and may be 8 KiB. A label has 1,024 bytes, and a reply that goes with an answer 248. Only the last of these options was built; the others were ruled out by their sizes and rules.

| Option | Cost |
| --- | --- |
| SCION signed messages, as everywhere else | Each repeats the grant in its header, so a verdict does not fit a reply. The chain would still have to come from somewhere |
| Take the chain from the host's trust store | It drops a chain 60 s after its end, and a key in doubt can settle days later. It holds no grants |
| Send everything with each payment | 40% more bytes for a pacs.008. The payee's would need the answer's way, and two policies may share none |
| **Name a warrant by its digest, and send it when it is missing** | About 100 bytes each way. The first payment after a renewal takes two more round trips for each new warrant |

The sender keeps no table of who knows its warrant: it calls, and introduces itself if it is declined. So no restart or lost disk at the receiver needs a rule. A first message of 16 MiB goes twice.

## Where they are kept

The first plan was a record in the log. But the log forgets by segments and carries some keys forward, so a warrant's record could go before a record that names it. Old segments are moved away too.
One file for each, named by its digest, needs no change to the log, checks itself, and can be restored from the other end. It is written at the first signed payment, so other gateways' folders do not change.

## Rules that took thought

- **The offer is signed when the try is bound,** not when it opens. A stored message can wait for seven days, longer than its certificate. A try is only bound anew without doubt, so the record has the only signature that can have been taken.
- **A void carries the offer's signature.** After a restart the sender only voids, and the ledger's other instance may never have seen the offer. It carries the digest and the type, from which the fingerprint must follow.
  With a digest on the payer's word, a payer could have had the ledger's verdict on one body signed for another.
- **The verdict does not cover the offer's signature.** Two gateways of one member may send one key, and both get the one verdict that was signed.
- **A signature never decides an outcome.** Otherwise a trust reset or a full disk would leave a key unknown whose verdict has arrived.
- **A signed verdict is synced before it is told.** An unsigned one is not, since its arbiter repeats it. Evidence must not depend on the other party repeating it. That is a fourth sync.
- **Later records keep the receipt.** With a ledger, an offer of another body under a decided key replaces that key's record. A payer could have hidden the payee's copy so.
- **A replaced root counts for five more minutes.** Without that, a verdict that is signed just after a rollover with no grace fails for ever. With no end at all, a root that was stolen years ago signs today's receipts.
- **A signature may be dated 60 s ahead at most.** A payee could otherwise date it past a planned rollover, and the receipt would verify today and fail next week.
- **`not_sent` has no receipt.** Mostly no receiver has heard of it, and a later try can overturn it.

The receiver checks offers on two threads of their own, with members taking turns. Its state machine runs under one lock, and a check there would hold every payment up. It does sign there, which is the cheaper operation.

## What it costs

`gateway_load --cores 2 --seconds 3 --connections 512`, a release build of the work that became 10bcff59. Three runs of each, in turn, on six cores of their own. The machine's other cores
were overloaded (a load of 90 to 150) and shared the disk, so the delays are several times the usual and vary widely. No payment failed.

| 2,425 bytes, 4,000 a second | A lone payment, median, ms | Under load, median | p99 | Cores, sending | Receiving |
| --- | --- | --- | --- | --- | --- |
| Before receipts (6e47a4fa) | 7.5, 6.8, 7.2 | 14, 10, 8 | 36, 75, 104 | 0.82, 0.77, 0.90 | 0.82, 0.86, 0.83 |
| Unsigned | 6.3, 7.4, 7.6 | 11, 8, 10 | 25, 15, 107 | 0.88, 0.93, 0.84 | 0.85, 0.86, 0.81 |
| `--signed` | 8.9, 8.9, 11.4 | 26, 55, 72 | 117, 193, 119 | 1.25, 1.23, 1.28 | 1.24, 1.09, 1.17 |
| `--tls`, mutual on both sides | 7.2, 7.7, 11.3 | 7, 16, 23 | 17, 524, 548 | 0.86, 0.93, 0.95 | 0.86, 0.75, 0.85 |

| 256 KiB, 100 a second | A lone payment, median, ms | Under load, median | p99 | Cores, sending | Receiving |
| --- | --- | --- | --- | --- | --- |
| Unsigned | 12.4, 12.0, 15.6 | 12, 11, 17 | 20, 23, 32 | 0.26, 0.28, 0.34 | 0.26, 0.23, 0.31 |
| `--signed` | 13.3, 13.5, 16.0 | 11, 13, 20 | 19, 20, 70 | 0.24, 0.19, 0.31 | 0.24, 0.20, 0.30 |
| `--tls` | 11.9, 11.5, 15.5 | 13, 12, 15 | 27, 18, 27 | 0.30, 0.30, 0.32 | 0.30, 0.30, 0.30 |

The second large signed run acknowledged only 58 a second, none slower than 21 ms. Probably the load began late: at that rate its first random gap is a second on average.

- A receipt costs about 90 µs at each end, and 1 to 4 ms for a lone payment. Size adds nothing, since the body is hashed anyway.
- Unsigned payments are within the runs' spread, which is too wide to show a change of under a tenth.
- With four cores a gateway, one run each: 12,000 a second took 3.1 and 2.6 cores signed, with a median of 133 ms and 11,456 acknowledged a second. Unsigned it took 2.0 and 1.7, with 23 ms.
- TLS costs little processor time. Two of its small runs had a p99 of half a second. The cause was not found; a burst of handshakes after a stall of the disk would explain it.

## How it was tested

PAY-12 held with 1,000 and with 20,000 payments. With a debug build, the 20,000 were printed from a log in 1.3 s and verified in 4.4 s.
The load of PAY-4 was run once with signed payments, for each arbiter: after six kills and power cuts, every acknowledged key had the same receipt in both logs, and all verified.
Logs of 6e47a4fa opened and repeated their outcomes. A gateway of 0.3 got nothing of a signed payment. The fuzz target has had 30,000 random mutations, and no run with coverage.

One control run of PAY-12 failed in `faketime`, which found a semaphore that another namespace had left under the same process id. It now has a `/dev/shm` of its own.

## Left open

- `verify` takes no revocations. A revocation has no time of theft, and a thief can date a signature, so judging one needs a trusted timestamp.
- The payer signs and checks on the threads that carry its payments. On two cores, signed load had 2 to 7 times the median, and unsigned payments beside it would wait too. Moving the check to the other threads was not tried.
- The daily count of new warrants is in memory, and nothing removes old ones: about 250 files a year for each peer host.
- If a payee's operator settles a key and its payer never asks again, nobody has a receipt.
