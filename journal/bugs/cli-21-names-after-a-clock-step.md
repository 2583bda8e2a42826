# CLI-21: Names in `recv --out` did not sort by arrival after a clock was set back

- **Found by** an independent model tester.
- **Showed as** a second file that sorted before the first, across a restart.
- **Cause.** A new receiver went by the wall clock alone.
- **Fix.** It starts after the highest name in the folder.
- **Second fix.** If the folder was emptied too, a name could be lower than one that had gone. The last name is now an extended attribute of the folder, which the
  sync of each file's name covers. A hidden file was not chosen: users count the folder's files, and empty it with `find -delete`.
- **What cannot be known.** A folder that was made anew, or whose file system has no extended attributes, leaves only the clock.
- **Test.** `a_receiver_leaves_the_files_of_others_alone_and_names_its_own_after_them`.
