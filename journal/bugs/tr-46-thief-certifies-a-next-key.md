# TR-46: A root's thief moves a member to its next key, and that outlasts the root's replacement (open)

- **Found by** an independent model tester of the fix for [TR-45](tr-45-many-forged-chains.md). 0.2 does the same.
- **Shows as** a member that cannot pay after a replacement with no grace, and raises an alarm. With `export --next` and a reload it paid again.
- **Cause.** A CA leaves behind the keys ahead of any that has a chain, since another CA may have retired them. The thief needs only the next key's public half.
- **Why it stays.** To the CA that chain looks like one from before its own restore. Passing over it would have a CA whose register is behind, which raises no alarm, certify a key that
  the member has retired and no longer holds. That is the same outage, and revives the key too. Only the member knows, and it has no way to tell a CA. No fix was built.
- **Test.** `a_stolen_root_moves_no_member_on_to_its_next_key` is expected to fail.
