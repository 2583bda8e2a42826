# OP-10: A host that once read a half-copied folder kept the old files for good

- **Found by** an independent model tester.
- **Showed as** a host that never learned of a new link, or stopped when its old grant ended.
- **Cause.** It watched two files, and noted their times before a load that could fail.
- **Fix.** One stamp covers every file that a host reads, and counts as seen only once the whole folder is taken up. A refused
  folder is tried each second, and raises an alarm after 5 s. Another `isd_as`, or a grant for another address, is refused.
- **Cost.** A `stat` of each file once a second, and reading the TRCs again after any change.
- **Test.** `tests/system/reloads/test_host_takes_up_a_topology_after_half_a_copy.py` and `tests/system/reloads/test_host_takes_up_a_grant_after_half_a_copy.py`.
