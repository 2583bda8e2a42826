# CLI-21: Names in `recv --out` did not sort by arrival after a clock was set back

- **Found by** an independent model tester.
- **Showed as** a second file that sorted before the first, across a restart.
- **Cause.** A new receiver went by the wall clock alone.
- **Fix.** It starts after the highest name in the folder.
- **What is left.** If the folder was emptied too, a name can be lower than one that has gone, by as much as the clock was
  set back.
- **Test.** `a_receiver_leaves_the_files_of_others_alone_and_names_its_own_after_them`.
