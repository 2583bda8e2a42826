# Answers: sent back, not fetched

## Problem

The gateway dropped the body of the application's reply. A pacs.002 was a payment of its own, so the example payers ran an HTTP server and matched keys, and
a second run could not get its status. An answer must come in the payer's reply, and take only paths that both ends allow. A call's reply has 512 bytes, and returns on
the caller's path, which the answerer cannot judge.

## Options

Only the last was built. The figures for the others are counts, not timings.

| Option | Round trips for 1 KiB | Packets for 16 KiB at MTU 1,500 | Against |
| --- | --- | --- | --- |
| The caller fetches pieces by calls | 2 | 33 calls and their replies | Replies have no congestion control. The answerer needs a cache of pieces, and has only the caller's word that its policy is kept |
| Longer replies in the engine, with the caller asking for gaps | 1 | About 14 | The same trust, and a second sender inside the receiver, with its own MTU, pacing and loss |
| **The answerer sends a message, from a second endpoint** | 1 | About 14, and receipts | A session in each direction, which a host behind NAT must be able to take |

The design study had the caller fetch, so that the answerer chooses no path. But the end whose policy must hold is better off choosing: its own sender checks every
packet, resends and reloads included, with failover and congestion control as they are. An answer that fits a reply still goes in it if the answerer forbids nothing.

## Decisions

- **A second endpoint.** A peer's policy binds all that an endpoint sends to an address, so on the first it would have bound payments the other way. `--allow` and a planned stop would have shut answers out too.
- **The call is held until the answer is through,** and the answer's message carries the reply too. So the caller is done after one round trip, and a failure needs no message
  of its own: the reply says why. The cost is that an outcome comes up to 1 s late while the shared paths are dead and the payer's own are not.
- **One record** has the verdict and the answer, so there is no further sync and no state between them. A missing answer is asked for with a void, which changes nothing after a verdict.
- **Steering.** The acceptance test wants no packet at all on a network that either side forbids, and a payment must still go where the two share no path. So payments keep to
  the shared paths only while those are known to work. Before the first answer they cannot: a payment and two statements, 17 packets in the test, take their sender's paths.
- **Text, or else base64.** Always base64 would make `curl` useless for reading a pacs.002, and both at once would more than double the reply.
- **The disk is shared by bytes.** It was shared by keys at 700 bytes each, and a member with long answers takes 24 times that. An answer that finds no room is flagged, since the room set aside for an open key is 2 KiB.
- The tunnel's exchange of policies, with its shares, moved to the library and serves both.

## What I got wrong at first

- Statements went as in a tunnel: on shared paths, and by the herald after that had failed. But "the policies share no path" is not final while a detour may still come, so the first try
  used its whole 2 s, and the payer read `undelivered` where it should have read `no_shared_path`. A courier's statements now always go by the herald.
- The acceptance script counted packets by an offset in the datagram, and saw none on any link, since links carry bundles. It now must see the first exchange before its zero counts.
- Its first client had a thread and a connection for each payment, on a machine with a load of 130. All 10,000 answers were right, but a median of 14 s late. No payment ran out of its own 5 s, so most of that queue was
  the client's. It now uses the other scripts' asynchronous client, at the same rate and limit.

## Steering moved into the sender

Steering was a peer's policy on the caller's endpoint, and a ping ended it. That switched failover off: an independent model tester, with one shared carrier and round trips of 80 ms, saw a payment take
0.81 s across a silent cut, 1.59 s at 60% loss, 1.94 s where large packets were dropped and 2.22 s on a line of 0.3 Mbit/s. Small pings passed where payments did not. Only the sender knows how a path does.
So the shared paths are now a preference within the payer's own route, which the search gives up when it needs to. The pings are gone.

The same four faults now cost 0.34, 0.36, 0.30 and 0.32 s (one run each, on a busy machine). A protected payment fell from 0.89 to 0.09 s, and a cut at round trips of 300 ms from 1.14 to 0.44 s.
`tests/system/policy/test_payments_leave_a_failed_path_that_both_ends_allow.py` has the third.

In simulation, with both shared paths cut, the worst delay is 337, 450, 326 and 368 ms at round trips of 2, 40, 100 and 220 ms. Giving up at the first timeout would be quicker on short paths,
but each stall would then send payments over networks that their receiver avoids. Giving up by time alone did that in an ordinary failover at 100 ms.
That rule still gave up on stalls, and [has been replaced](keeping-to-shared-paths.md).

## Measured

Release builds on a shared 32-core machine whose other cores were overloaded throughout, so all times are several times those of a quiet one. Links have no delay.

`pytest tests/system/policy/test_answers_obey_both_ends_across_a_cut.py --full` on 6 cores, once: 10,000 answers of 16 KiB at 500 a second, across a silent cut. None was missing. The median took 8 ms and the slowest 50 ms, and no packet crossed a forbidden carrier
after the first exchange.

`gateway_load --cores 2 --seconds 4`, before and after alternately:

| Answer | A second | Lone payment, median ms | Under load, median ms | Cores, sending | Cores, receiving |
| --- | --- | --- | --- | --- | --- |
| None, before | 8,000 | 6.9, 8.0, 8.5 | 15, 24, 25 | 1.30, 1.27, 1.31 | 0.98, 1.09, 1.06 |
| None, after | 8,000 | 7.8, 7.2, 7.9 | 61, 72, 17 | 1.34, 1.26, 1.32 | 1.01, 0.92, 0.99 |
| 400 bytes, in the reply | 8,000 | 6.4 | 41 | 1.26 | 1.09 |
| 1,000 bytes | 8,000 | 6.8 | 45 | 1.40 | 1.09 |
| 16 KiB | 2,000 | 7.7 | 8 | 1.04 | 0.98 |

Two of the medians under load looked like a loss, so I offered both more than they could take (`--cores 3 --rate 20000`, no answers). Before, they took 11,700, 12,500 and 11,900 a second; after, 14,200, 13,200 and 12,800.
Nothing here can have made them faster, so both differences are probably noise. A payment with no answer gains 32 bytes and a few locks.
On those cores, answers of 1,000 bytes reached 8,000 a second. 5,000 a second of 16 KiB were carried, with a median of 34 ms (one run each).

## Left

- A payer's reload binds an answer that is already on its way only once the answerer has been told. An answer in a reply can be repeated after its answerer has taken its first policy.
- While every shared path is silent, the outcome of a lone payment waits 1 s for its answer. In a stream, only those of the first second do. On a way that is only lossy or narrow, outcomes still wait up to 3 s.
- Payments are steered only among the paths of their own route, which may have no shared one.
- The first answer between two ends with policies takes about six round trips and their lookups. At 300 ms it may be `undelivered`, and come with the repeat. Neither was measured.
