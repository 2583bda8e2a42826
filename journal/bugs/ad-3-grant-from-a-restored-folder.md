# AD-3, AD-3b, UP-5: `host grant` handed out a restored folder's files

- **Found by** an independent model tester.
- **Showed as** a pin undone and the wrong bank paid (AD-3), a host sent to a router that was gone (UP-5), and good grants replaced by ones that only revoked keys had signed (AD-3b).
- **Cause.** Only `export` checked the [chain of acts](../chained-acts.md).
- **Fix.** Both pass one guard, `begin_hand_out`, which also records edits. An edit may reach hosts alone, so a host's folder notes the last act, and a folder that lacks it may not change that host's configuration. Signing keys are no acts, so the member's newest trusted chain must be for a key of the folder. `grant` also refuses a lifetime of 0 and the folder of a host with another key, and reads an IPv4-mapped address as IPv4.
- **Found on the way.** A `catch-up` that was cut short after the chain, and repeated, recorded the old file as a new edit. Now only `export` takes a file that is back to an earlier edition, and `grant` refuses it.
- **Not chosen.** To give hosts the whole chain: `catch-up` would then invite the operator to take a host's word for a CA's register.
- **Then.** An edit that was never exported could still be undone by a grant into an empty folder that is then copied. Only the host knows better, so it now keeps a note of the edits that it has run with,
  and refuses files that lack one: running, it keeps the old ones with an alarm, and it does not start on them. The same edit, repeated, passes.
  `test_host_refuses_a_copied_grant_that_undoes_an_edit.py` failed before.
- **Last.** A host with a read-only folder kept no note, nor did one that was down between the two grants. Each grant now leaves its note under a name of its own, which no later copy overwrites, and the host writes none.
  `test_host_with_a_read_only_folder_refuses_it_too` failed before.
- **Left.** If the host's folder is made anew for each grant, and the edit was never exported, nothing remains that knows of it. A host that reads its folder in the midst of the copy can take the files before their note, and then has only the alarm.
  `test_host_with_a_new_folder_refuses_it_too` expects the first.
- **Why no check can find that.** The edit was in two folders. One is restored and the other deleted, so every disk is as if it had never been made, and then the grant is right.
  Only a third copy would help: to refuse a grant until its edits are exported. That would end grants off line, and edits that are meant for hosts alone.
- **Cost.** A grant waits 1 s for a replica that hangs. A folder that stays behind renews no grant, and one with an edit that is not yet recorded must be writable.
- **Test.** `no_grant_undoes_an_edit_whether_or_not_that_was_exported` and `no_grant_is_written_that_cannot_count`.
