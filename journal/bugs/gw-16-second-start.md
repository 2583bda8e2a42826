# GW-16: A second start that failed took the running gateway's log

- **Found by** an independent model tester.
- **Showed as** 5 of 10 payments without a line and 5 with a second, false one.
- **Cause.** The lock was on the audit file's inode, which a rename takes away from its name.
- **Fix.** `FILE.lock` is taken before anything is read. The file is still locked too, and is found under its new name,
  which keeps a start away from a running gateway of release 0.2.
- **Test.** `a_rotation_that_a_second_start_and_a_crash_interrupt_leaves_one_line_a_message`. A second start is also one of
  the events in `audit/tests/orders.rs`.
