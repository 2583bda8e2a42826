# CLI-1: Two receivers with one PID lost acknowledged files

- **Found by** an independent model tester.
- **Showed as** a folder that held only the second of two files, under the first's name, in 4 of 4 turns.
- **Cause.** The draft was named by the process id, and a receiver removed whatever had that name.
- **Fix.** Drafts have random names and are made with O_EXCL. The folder's own name is synced when it is made, and names
  start after the highest in the folder.
- **Cost.** A draft that a crash leaves is not cleared away; its name starts with a dot.
- **Test.** `a_receiver_leaves_the_files_of_others_alone_and_names_its_own_after_them`.
