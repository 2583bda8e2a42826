# AD-3, AD-3b, UP-5: `host grant` handed out a restored folder's files

- **Found by** an independent model tester.
- **Showed as** a pin undone and the wrong bank paid (AD-3), a host sent to a router that was gone (UP-5), and good grants replaced by ones that only revoked keys had signed (AD-3b).
- **Cause.** Only `export` checked the [chain of acts](../chained-acts.md).
- **Fix.** Both pass one guard, `begin_hand_out`, which also records edits. An edit may reach hosts alone, so a host's folder notes the last act, and a folder that lacks it may not change that host's configuration. Signing keys are no acts, so the member's newest trusted chain must be for a key of the folder. `grant` also refuses a lifetime of 0 and the folder of a host with another key, and reads an IPv4-mapped address as IPv4.
- **Found on the way.** A `catch-up` that was cut short after the chain, and repeated, recorded the old file as a new edit. Now only `export` takes a file that is back to an earlier edition, and `grant` refuses it.
- **Not chosen.** To give hosts the whole chain: `catch-up` would then invite the operator to take a host's word for a CA's register.
- **Left.** An edit that was never exported, and a grant into an empty folder that is then copied: nothing at hand knows better.
- **Cost.** A grant waits 1 s for a replica that hangs. A folder that stays behind renews no grant, and one with an edit that is not yet recorded must be writable.
- **Test.** `no_grant_undoes_an_edit_whether_or_not_that_was_exported` and `no_grant_is_written_that_cannot_count`.
