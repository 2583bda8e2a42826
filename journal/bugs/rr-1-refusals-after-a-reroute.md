# RR-1: refusals long after a reroute (open)

**Found by** one run of CI. From 20 s after a line came back 150 ms longer, three senders refused 11, 29 and 0% of their payments as busy. In 12 other runs of the same product code they refused none.

**The cause is not traced,** and it is not known whether 9b4edb0d has it. `test_reroute_is_not_taken_for_a_queue.py` is unchanged, and marked as an expected failure.
