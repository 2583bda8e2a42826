# What a new root's 165,000 messages are

[The first count](storms-by-cause.md) put them down to the flood of trust material, and [the cure](storms-cures.md) was to send the root to each member once. **That guess was wrong.**

In the simulator, on `transit.topo`, the second domain's root was replaced with no grace and no new keys. In the next 4 s replicas sent:

| | Messages |
| --- | --- |
| Offers; wants; batches, those to hosts included | 11,400; 455; 7,400 |
| Other messages about trust, in three waves of 49,000 | **147,000** |

The waves are the three announcements that follow each new certificate (`trust/announcing.rs`). Each goes to every parent of every member above its signer, and over every core link.
Counted on the topology, one wave is 22,500 messages to parents, 18,900 among 15 cores and 6,500 to siblings. Each wave wakes workers about 23,000 times.

| Option | Verdict |
| --- | --- |
| Those within 50 ms leave together (`patches/announcements-together.patch`, for 0bef3035) | Halves the workers' turns in a simulated domain of 36. But at full size replicas took 77 core-seconds in those 5 s with it and without, one run each. A full machine batches by itself. Not taken; one unit test would need to wait for it |
| To two parents only | Not built. 22,500 become 1,100, by the same count. But two dead or lying parents could then hide the word that keeps a CA from [going back to a stolen key](bugs/tr-46-thief-certifies-a-next-key.md) |
| Straight to the CAs' members, while the member has a trusted chain | Not built, and the next to try. 0.4 takes announcements only over links, so the CA must say that it can |

**They are not most of the cost.** In those 5 s members' replicas took 44 to 48 core-seconds, against 15 when calm. Signatures were 7, transport 5 to 6, trust 5, the store 4, and page faults up to 4.
`transit-rollover` refused 648,000 without the patch and 559,000 with it. The machine has 26 cores busy before the first root is replaced.
