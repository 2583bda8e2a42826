# RT-2: A router aborted when it could not write its log

- **Found by** an independent model tester.
- **Showed as** SIGABRT at the next change of a link, once the log's reader had exited or its disk was full.
- **Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics on the same stream, and a panic
  aborts.
- **Fix.** Daemons hand their lines to a queue of 1 MiB with a thread of its own (`ops/src/log.rs`). What does not fit
  or cannot be written is dropped and counted, with an alarm until the log has been told of the gap. Commands use
  `note!`, and clippy denies the printing macros. A panic's message takes the queue too, or a stalled reader would keep
  a crashed process alive.
- **Cost.** One more thread in each daemon. A process that is killed loses the lines still in the queue. One that ends
  waits up to 1 s for them.
- **Tried.** `lab simulate --seed` keeps a blocking writer, as its log is its result and comes faster than a pager
  reads.
- **Test.** `tests/system/router/test_forwards_with_an_unwritable_log.py`, and `a_disk_that_has_room_again_is_told_what_it_missed_and_the_alarm_ends`.
