# VR-2: A rotation left a restored audit file's gap

- **Found by** a model tester of the fixes for restored audit files.
- **Showed as** 20 of 43 payments in neither file, with no alarm, when an idle gateway's file was written over with its backup and then rotated.
- **Cause.** A start and a new batch looked whether the file had shrunk. A rotation did not, and marked all lines as copied.
- **Fix.** It looks too, and the next file gets the lines that the last lacks.
- **Test.** `so_does_one_that_is_rotated_before_its_next_line`, and `gateway_log/test_restored_audit_file_is_completed_across_a_rotation.py`.
- **Cost.** None.
