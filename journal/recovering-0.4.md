# What was kept of the draft of 0.4

The draft failed its CI on GW-97, and had a regression of failover (GW-88). Only its tree survived, so the commits that other entries name for it do not exist; a999da7d is that tree.

| Option | Why not |
| --- | --- |
| Begin again from 4f7809c1 | It loses a dozen fixes, the system tests and the manual |
| Keep all | Signed receipts and NAT are new surface, in the code whose bugs were to be fixed |
| **Keep the fixes, tests and manual** | Chosen |

[One patch](patches/receipts-nat-and-batches.patch), for 3f7987a8, has signed receipts, NAT, growing batches, the lab's idle class and `gateway_load --tls`. Optimising the whole program was two lines of `Cargo.toml`, and is off. NAT has [landed since](nat.md).
[Another](patches/doubts-that-must-last.patch) has the attempt at PAY-9 that caused GW-88.

Taking features out by their hunks missed a metric's help text and one assertion, which the tests then showed.

## An earlier timing

`peak-cut` and the gateways, by the method of [the manual](../docs/performance.md), before the fixes of names were in.

| | c204774c | 4f7809c1 | Target |
| --- | --- | --- | --- |
| Longest delay across the cut, ms | 357, 868, 382 | 325, 538, 506 | 300: **missed** |
| Of the whole run | 578, 868, 556 | 517, 538, 506 | |
| Median | 58, 68, 57 | 61, 57, 58 | |
| Runs that held every promise | 1 | 3 | All: **missed** |
| Cores | 27.1 to 27.4 | 27.2 to 27.4 | |
| From no keys to ready, s | 53 to 60 | 61 to 68 | 30: **missed** |
| Gateways at 8,000 a second: median, ms | 7.9 to 8.5 | 5.1 to 5.5 | |
| Added to a lone payment, ms | 3.2 to 4.5 | 2.3 to 2.7 | |
| Most acknowledged a second | 41,300; 35,100; 36,300 | 39,100; 39,700; 42,600 | 50,000: **missed** |

No message was lost, doubled, refused or unknown. Two runs broke `busy_when_overloaded` once each. In the slowest, the machine waited 73 s for its processors, against 2 to 19 s in the others.

## The timing of 105a64b5

Three runs each, in turn. All six held every promise, and no message was lost, doubled, refused or unknown.

| | 105a64b5 | 4f7809c1 | Target |
| --- | --- | --- | --- |
| Longest delay across the cut, ms | 393, 443, 389 | 320, 342, 399 | 300: **missed** |
| Of the whole run | 581, 532, 547 | 552, 531, 642 | |
| Median | 58 to 59 | 59 to 60 | |
| Cores | 27.3 | 27.3 | |
| From no keys to ready, s | 55 to 61 | 55 to 70 | 30: **missed** |
| Gateways at 8,000 a second: median, ms | 8.5 to 8.9 | 5.6 to 5.8 | |
| Added to a lone payment, ms | 3.3 to 4.2 | 2.5 to 2.8 | |
| Most acknowledged a second | 39,200; 36,400; 34,900 | 37,400; 39,300; 39,400 | 50,000: **missed** |
