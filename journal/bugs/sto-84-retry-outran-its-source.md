# STO-84: A retry was answered without a core that was about to answer

- **Found by** running the script of [STO-8](sto-8-parted-cores.md) again. The fix of [STO-65](sto-65-67-busy-too-soon.md) caused it, and no release has it.
- **Showed as** one answer, marked partial, with the segments of only one of two parted cores. It was the first after a busy reply.
- **Cause.** Over several tries a source got 0.7 s, which is just what it takes itself to answer in part. So the first core's answer left before the second's had come.
- **Fix.** Over several tries a source has its own deadline, 1 s.
- **Cost.** A replica that keeps saying busy early gives up on a silent source 0.3 s later.
- **Left.** A first try still waits only 0.7 s. In the simulator a first answer in a parted domain has one side only, with or without this fix, and is marked partial. That was not traced.
- **Test.** `tests/system/lookups/test_first_answer_has_the_segments_of_both_parted_cores.py`, which failed 8 runs of 8 without the fix, and held 14 of 14 with it.
