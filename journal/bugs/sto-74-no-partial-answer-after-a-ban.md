# STO-74: For 8 s after a ban or a restart, no partial answer was given

- **Found by** an independent model tester.
- **Showed as** "not sent: the path servers are busy" beside a core without its majority, although a sound core had a path. Release 0.2 did not have it.
- **Cause.** In those 8 s a replica says busy after 0.6 s. An answer in part is due after 0.7 s, and each retry started at zero.
- **Fix.** That of [STO-65 and STO-67](sto-65-67-busy-too-soon.md): a source's time counts over all tries.
- **Tests.** `tests/system/lookups/test_partial_answer_comes_after_a_ban.py`, `a_replica_that_keeps_stalling_still_answers_in_part`.
  Since lone replicas answer, those two no longer wait out a source. `just_after_a_ban_a_replica_still_does_without_a_core_that_only_says_busy` does.
  It fails once the cause is put back: the early busy after a ban, with retries that start at zero. Either alone leaves it passing.
