# Restarting every replica at once

## The problem

When all 1,260 replicas came back together, lookups were due their answers within 5 s, and took
up to 11. [The bad day](bad-day.md) had found "no single culprit" in a flat profile. So we counted
the work by cause, with call stacks, over the first 10 s at 100,000 messages and 200 lookups a second
(07ee752). Replicas used 193 CPU-seconds, on the 18 cores that the traffic left.

| Cause | Count | Needed for a lookup? |
| --- | --- | --- |
| Starting: 61 CPU-seconds in the first 3 s, 11 of them parsing certificates | Each chain parsed its CA again, and each TRC was verified twice | Yes, once |
| Handshakes | 31,900 begun for 13,000 finished | About 1,800 for reports, and a few for each replica that is asked |
| Beacon offers sent again, and pools rebuilt from them | 560,000 | No |
| Signatures checked to refill lookup caches | 430,000 | All had been checked before the restart |

Counts for members that are not cores are scaled up from one in eight.

## What we built

| Change | Commit |
| --- | --- |
| A starting replica holds calls and does not refuse them; rivals wait longer on a slow machine; eight handshakes a poll | e15b187 |
| Trust material is parsed and checked once | f84c8f6 |
| **Easing:** two cores and two neighbours at once, the rest over 25 s | cf552bf |
| **The memo:** hashes of good signatures outlive the process, and hosts return to the replica that has theirs | cf552bf |
| "Busy" after 0.9 s in place of 1.2 s while starting or starved | 5035a08 |

One run each, on a machine that also ran compilers. The outage lasts 5 s, and is part of the p99.

| | Handshakes begun | Replicas' CPU until calm | Lookups' p99 | `busy_when_overloaded` broke |
| --- | --- | --- | --- | --- |
| 07ee752 | 31,900 | 193 s | 12.8 s | 430 times |
| Handshakes and easing | 7,800 | 124 s | 10.0 s | never |
| Also parsing and the memo (the whole bad day) | 7,700 | 80 s | 7.8 s | never |

Then we switched each of the two larger mechanisms off again in 2ef0caf, by a local patch, with no
other fault than the restart:

| | Last lookup answered, after the restart | Answered later than 3 s |
| --- | --- | --- |
| Both | 3.3 s | 43 |
| No easing | 3.7 s | 417 |
| No memo | 3.7 s | 524 |

So with the waste gone, neither is needed to keep the promise on this machine. We kept both as slack:
each takes about a second of all spare cores out of the time in which lookups wait.

## Weighed and not built

| Option | Why not |
| --- | --- |
| The lookup cache on disk | Megabytes for each replica to write and load, where the memo takes 20 bytes a signature. It would not spare the connections, which freshness needs anyway |
| Passing a host's digest on to a core, and "unchanged" back | No bytes and no signatures, but only while no link has failed, and it leaves the cache cold |
| TLS resumption | Tickets would have to outlive both ends, to save part of 1,800 handshakes |
| Easing at every change of speaker | One takeover is cheap, and its neighbours count on it for trust news |
| Another allocator | Counting found larger causes, and the allocator's share went with them. Not measured |

## Wrong guesses

- **"Vain takeovers come from starvation."** The worst one was ours. A speaker took a sibling that
  had just connected for able, stepped down, and half a second later found it still catching up and
  dialled everybody again. When every first replica came back with an empty disk, 385 of 420 did so (8d59d3e).
- **"Late replies come from long rounds."** The slowest rounds of a restart mostly took 5 to 50 ms of
  CPU, and up to 1.5 s by the clock: the process had a hundredth of a core. Slicing them finer would
  not have helped. What we could shorten was our own 1.2 s between reading a question and giving up.
- **"A replica that has no reports after 1.2 s is stale."** Just after a start it is only slow. Told
  "stale", hosts stayed away for up to 1.8 s or moved to a cold sibling, and the last lookups came
  while the machine was already idle.
- **"A paused replica is best left for good."** Its siblings had none of the host's signatures. After
  a pause of all replicas the machine was full for 3 s; with hosts returning, and the questions of
  closed connections dropped, for 1 s.

## Is it sound to trust one's own disk?

Promise 5 says that verification is never skipped. A sealed log entry or a memo hash stands for a
check that this replica did make, as the verifier's memory does within one process. Expiry, chains
and bans are judged again at the start and at each answer. The seal covers head and record; the time
of verification is outside it, and can only admit an expired record that is never served. A memo hash
covers the key too. An old disk holds nothing that was not once good.

Forging either takes the member's internal key and write access to the data folder. That makes a
lying server, which promise 3 survives, since hosts and other members verify for themselves.

The check found one gap, older than the seal. A verified segment names its keys by id, and a CA picks
the ids, so a second key under a member's id could lend its trust to the first one's segments. The
trust store now refuses such a chain while it holds the other, unless the id is the new key's own hash.

## Still open

Every replica losing its disk at once is a cold start, and takes about 10 s.
