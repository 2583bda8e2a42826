# STO-5: A replica aborted when the disk with its log was full

- **Found by** an independent model tester.
- **Showed as** SIGABRT in place of answers from memory.
- **Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics on the same stream, and a panic
  aborts. A failed commit logs, so a full disk always got there.
- **Fix.** The log writer of [RT-2](rt-2-unwritable-log.md).
- **Test.** `tests/system/replicas/test_answers_from_memory_on_a_full_disk.py`. Its verdict quotes /health, which now has two alarms, so it joins them in one line.
