# CLI-30: `recv --out` stopped saving when its output was not read

- **Found by** an independent model tester, as a lead.
- **Showed as** senders timing out, once the pipe was full.
- **Cause.** The thread that saves files also wrote their lines.
- **Fix.** The lines go through a writer like the log's. A line is the only record of a file's sender, so one that finds no
  room goes to the log, and `recv` waits for its reader before it ends.
- **Cost.** A slow reader no longer slows the senders. Lines that wait are lost if `recv` is killed.
- **Test.** `a_receiver_saves_files_while_its_lines_are_not_read_and_prints_them_all_later`.
