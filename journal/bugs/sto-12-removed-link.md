# STO-12: A link removed from the configuration stayed in answers

- **Found by** an independent model tester.
- **Showed as** a first path that passed no echo, until its segments expired, after both ends were restarted without the
  link.
- **Cause.** Removed interfaces were found only by comparing two topologies in one process.
- **Fix.** An interface of the member's that a stored segment names, and the topology lacks, is listed as down too.
  Having every record name the interfaces that are up would also cover a member that loses all its disks at the same
  restart, but then every member would have to sign one, and every host verify them all.
- **Test.** `a_link_that_was_removed_while_both_ends_were_stopped_is_listed_as_down`.
