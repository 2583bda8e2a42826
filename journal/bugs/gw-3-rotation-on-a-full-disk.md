# GW-3: Rotating on a full disk lost lines, and could not free the disk

- **Found by** an independent model tester.
- **Showed as** 24 to 30 of 32 POSTs without a line, and a disk that stayed full after the rotated file had been moved away.
- **Cause.** After a failure, the held lines had to go to the old descriptor before the file was opened again. That pinned
  the space, and they later went into the deleted file.
- **Fix.** SIGHUP cuts the old file back to its last whole batch and lets go of it before anything is written. Marks are
  added to the log in room that is set aside, so a rotation needs no new log. A file that has been deleted or emptied is
  noticed without a signal.
- **Test.** The three tests of orders in `audit/tests/orders.rs` run the files on a simulated disk that fails as Linux's do:
  every order of five of 14 events, each of six faults at each system call of every order of four, and 50,000 long
  histories.
