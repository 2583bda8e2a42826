# LG-20: A log that was moved after a kill gave one payment two audit ids

- **Found by** an independent model tester.
- **Showed as** two `acknowledged` lines that no reader could tell to be one.
- **Cause.** A start writes the last group again into a new segment, and a line takes its id from its segment.
- **Fix.** With `--new-id` the last group is written again where it is, and synced.
- **Not chosen.** Mapping inherited records to the old id when lines are made. An archive has no `head` to say what that was.
- **Test.** `a_record_keeps_the_id_under_which_it_was_written`.
