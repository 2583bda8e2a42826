# What was kept of the draft of 0.4

The draft failed its CI on GW-97, and had a regression of failover (GW-88). Only its tree survived, so the commits that other entries name for it do not exist; a999da7d is that tree.

| Option | Why not |
| --- | --- |
| Begin again from 4f7809c1 | It loses a dozen fixes, the system tests and the manual |
| Keep all | Signed receipts and NAT are new surface, in the code whose bugs were to be fixed |
| **Keep the fixes, tests and manual** | Chosen |

[One patch](patches/receipts-nat-and-batches.patch), for 3f7987a8, has signed receipts, NAT, growing batches, the lab's idle class and `gateway_load --tls`. Optimising the whole program was two lines of `Cargo.toml`, and is off.
[Another](patches/doubts-that-must-last.patch) has the attempt at PAY-9 that caused GW-88.

Taking features out by their hunks missed a metric's help text and one assertion, which the tests then showed.
