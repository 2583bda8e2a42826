# STO-47: A host never left a replica that flooded it with cheap messages

- **Found by** an independent model tester of the fix for [STO-43](sto-43-replica-floods-a-host.md). [STO-6](sto-6-thin-line.md)'s fix caused it.
- **Showed as** every payment "not sent" although another replica was sound, while one answered nothing and streamed empty messages.
- **Cause.** Whole messages that waited in the decoder passed for progress of a long answer, which keeps questions open.
- **Fix.** Only an unfinished message at the head counts, and at a host only once it has read all that there is.
- **Left.** A replica that drips one long message after another cannot be told from a thin line.
- **Cost.** None.
- **Test.** `whole_messages_that_wait_are_no_progress_of_a_long_one`, and `tests/system/lookups/test_host_leaves_a_replica_that_babbles.py`.
