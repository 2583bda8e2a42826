# OP-44: After a CA's restore, `retire` retired nothing

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** "moved 1 members on", with the key in use still being renewed, where the backup was from before an earlier `retire`.
- **Cause.** The command stepped from the register's first key, while the running CA goes by the chains too.
- **Fix.** It catches up by the chains first. A domain's only CA then retires the key in use. Where there are several, another may just have taken the same step,
  so it goes no further, says so, and does not count that member. The runbook's table now also names an `unenrol` that a restore undoes.
- **Not chosen.** Having `pull` catch the register up: a second CA's `retire` would then skip a key that the member has not been given.
- **Left.** A folder that reaches no replica knows only the chains that it has approved itself.
- **Cost.** None.
- **Test.** `retiring_after_a_restore_replaces_the_key_in_use`, which failed without the fix.
