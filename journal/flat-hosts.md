# Flattening a message's path

## The problem

At the peak's load a message cost its two hosts 8.8 µs, against a floor of 3.0 and a target of 5. [Earlier rounds](cost-of-a-host.md) had found a flat profile, and gained little.

On these virtual machines a line that is not in the core's own cache takes 180 to 220 ns, even from a set of 4 MiB. So a message's cost is mostly its misses that nothing overlaps.
Loads were prefetched already. **Stores were not, and they hide in a profile:** a store does not wait for its line, but the next atomic operation or copy of a structure does.
The hottest instructions were such copies, in functions that touch nothing cold.

## How it was measured

Labs of 30 members ran side by side on 12 cores, one variant each, at 70,000 messages a second and a fixed wait of 24 ms. That is each host's share of a million a second at full size.
Compilers filled the other cores, so all times are about 1.4 times a quiet machine's. Like labs agree to about 2%, and each row is one run. The median delay was 59 to 60 ms.
The switches are in `patches/flat-switches.patch`, for 0dad6e5d.

## Hosts, each change by itself

| Change | µs with it; without | Gain | Kept |
| --- | --- | --- | --- |
| Keys stay expanded, and are prefetched with their session | 12.86; 13.75 | 6% | Yes. It takes 1.2 KB more at each end of a session |
| Received messages are cut from a few blocks that are used again | 12.43; 13.20 | 6% | Yes |
| The room of the next packet, event, body and note is prefetched | 14.15; 14.59 | 3% | Yes |
| The lab takes 16 events at a time, in place of all | 12.43; 12.64 | 2%, as much as the noise | Yes |
| All of those, and the next | 12.86; 15.26 | 16% | |
| A host prefetches its own tables on waking, as routers do | 12.43; 12.24 | None | No |
| The same for its stack | 13.98; 14.15 | None | No |
| Prefetching for writing (`prefetchw`) | 14.93; 14.15 | A loss | No |

**Keys.** An expanded key had [lost before](cold-caches.md), but then nothing prefetched it: the Rust wrapper of aws-lc hides its address. So the key now calls aws-lc's own interface,
in four unsafe calls, and a test holds it against the wrapper.

**Blocks.** An application that keeps one message keeps its block. So there are only eight, and while all are held, messages are allocated singly as before.

**A session was woken to ask for an acknowledgement that had come in the same receipt.** Those wake-ups are under 2% of the profile. Without them,
`many_flows_on_one_full_line_are_told_not_sent_and_recover` left 57 outcomes unknown, where it allows 23. I did not find why, so they stay.
