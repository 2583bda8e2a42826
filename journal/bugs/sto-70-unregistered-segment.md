# STO-70: A refusal was final and false while a core could not write

- **Found by** an independent model tester. Release 0.2 has it too.
- **Showed as** "the policy forbids every path" while the core on the only allowed way had a full or hung disk.
- **Cause.** The destination had all its beacons, and so reported as fed, although the core had not saved its segment.
- **Fix.** A member is unfed while a good up segment is not known to be saved at its core.
- **Cost.** While a core cannot save or be reached, refusals to and from the members that wait for it are not final.
- **Test.** `no_refusal_is_final_while_a_core_cannot_save_the_destinations_segment`; `tests/system/lookups/test_no_refusal_is_final_while_a_cores_disk_is_full.py`.
