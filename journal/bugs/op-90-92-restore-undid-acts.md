# OP-90, OP-91, OP-92: A restored folder undid later acts in silence

- **Found by** an independent model tester.
- **Showed as** routers on their stolen secrets again (OP-90), an unenrolled member back in the running CA's register (OP-91), and a `retire` that
  reported success and changed nothing there (OP-92). Every machine had survived, and every command exited 0.
- **Cause.** `export` overwrote what it could not merge, and nothing said which side was newer.
- **Fix.** [Acts form a chain](../chained-acts.md). A folder that lacks a machine's last act is refused, and `catch-up` takes it up.
- **Left.** Off line, with no exported folder at hand, `retire` cannot know. It names the key that is next; the export is then refused, and `catch-up` says that the act came to nothing.
- **Cost.** One command in a restore.
- **Test.** `tests/system/restores/test_stolen_secrets_stay_replaced.py`, `tests/system/restores/test_unenrolment_stays.py` and `tests/system/restores/test_offline_retire_after_a_restore_takes_effect.py`, which failed before, and the tests in `restores.rs`. OP-92's script as it was found could not tell a refusal from a failure of its set-up. It now takes the step that the refusal names, and judges as before.
