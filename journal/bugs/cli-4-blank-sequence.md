# CLI-4: A blank `sequence` allowed every network

- **Found by** an independent model tester.
- **Showed as** a payment crossing a network that the policy was written to avoid. `sequence: ""`, spaces, or `>` with
  nothing after it were taken, also on SIGHUP, and hid the sequence of a policy that was extended.
- **Cause.** A blank sequence parsed, counted as a rule, and was dropped afterwards, as stock SCION drops it.
- **Fix.** A blank text is no sequence, so files, `Policy::new` and the lab's scenarios all refuse it. The code that
  dropped it is gone. `extends:` with no value is refused too, since it dropped inherited rules in the same way.
- **Cost.** A stock policy with a blank sequence must lose that line, or say `0*`.
- **Test.** `a_blank_sequence_is_refused`. The case in `sequences_match_whole_paths` that had a blank sequence allow a
  path asserted the bug, and became this test's last line.
