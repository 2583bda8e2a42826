# A calm message in hosts, and the lab's collector

**Problem.** At 2,000,000 a second hosts take 14 of 32 cores, and the collector falls behind. The profile is flat.

## Loading into the second cache

Every prefetch asked for the first cache. A C program that loads 60 cold lines for each item, three items ahead, pays 950 ns an item
for that, and 430 to 490 ns if it asks for the second. With both builds [in halves of one lab](hosts-toward-the-floor.md), hosts took 0.969 and routers 1.008.
