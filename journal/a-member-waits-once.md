# A member waits once: a lower mean, and the same tail

**Problem.** On a crowded machine every node naps on its own phase. So a message waits at its host, at its first router, at its last router and at the receiving host, although each pair stands side by side.
Could a member's nodes take their rounds in order, so that the member waits once? **They can, and the slowest messages gain nothing. It is not kept.**

`patches/a-member-waits-once.patch` is for 9b4edb0d. It has the variants as switches, and the script that changes them within a run.

## The variants

No variant needs a common clock or period. [An order by the clock](spending-the-wait.md) makes the whole machine wake at once, and a node that misses its turn loses a whole wait.

| | Rule | More wake-ups |
| --- | --- | --- |
| R | A router naps on its links only. Its host's train wakes it, so its rounds follow the host's | For a sibling's trains |
| H | A host reads as soon as a train comes, and sends only after its wait | One or two of the host's |
| RH | Both: the host sends, its routers take a round, and the host reads what they had for it | Both |
| C | Hosts stay as they are. A router delivers shortly before its host's round, and sends to its links when the host's train comes | One of each router's |

Sixty members on 5 cores, at 45,000 or 60,000 messages a second with a fixed wait of 16 ms. R and H are single phases, and the others three.

| | As it is | R | H | RH | C |
| --- | --- | --- | --- | --- | --- |
| Mean delay; 99.9%, ms | 51; 108 to 112 | 49; 104 | 43; 104 | 36; 88 to 92 | 42; 100 to 104 |
| Routers' and hosts' time | | +4% | +4% | +12% | +12% |

## At full size, where the wait pays for that

A quiet machine of 32 cores without AVX-512, with the wait left to its regulator. Each phase lasts 2 s, and the variants took turns.

| | 500,000 a second: as it is, 5 phases | RH, 4 | 900,000: as it is, 5 | RH, 4 |
| --- | --- | --- | --- | --- |
| The batching wait, ms | 16 to 18 | 17 to 20 | 24 to 26 | 29 to 33 |
| Mean delay | 62 to 67 | 49 to 54 | 80 to 92 | 71 to 82 |
| 99.99% within | 160 to 180 | 140 to 168 | 204 to 248 | 204 to 260 |
| Timeouts a second | 29 to 76 | 316 to 416 | 60 to 127 | 868 to 1,201 |

Cuts could not be told apart. R alone gained nothing, and C was not run at this size.

**Why.** The added wake-ups lengthen every wait by a fifth, and the slowest messages still wait at the transit and core routers. A wake-up by a packet is also dearer than one by a timer:
it takes an interrupt between cores, which showed as 6% of both roles' samples, where timers share one. My reading of the timeouts is that the margin shrinks with the round trip, and the hosts' stalls do not.

## Other ways to spend the wait

| Tried | Result |
| --- | --- |
| More of the machine spare: the wait grows from 35 or 50% idle, not 25 | At 500,000, waits of 18 and 22 ms for 15 or 16. 99.99% took 156 to 176 and 196 to 200 ms, against 148 to 164. Cuts were no better. Less spare was not tried |
| Routers, or routers and hosts, each held to one core by their load; a member's nodes to four cores | Within 3% in cores and 4 ms in the mean |
| Transit members' routers wait less than those at the edge | On paper only. By the root of cost over the count on a long path, it gains under 4%, and the cores' half a wait is already right |

**Wrong guess:** that fixed waits would make a fair first trial at full size. On a day when other tenants took 2 to 5 cores, 18 ms tipped the lab at 500,000 a second, and the run showed nothing.

**What stands in the way.** A calm second's slowest messages take their links' 46 ms and about seven waits. Each of these rules moves cost between nodes along a flat optimum. Only a cheaper round shortens them all.
