# TR-46: A root's thief moves a member to its next key, and that outlasts the root's replacement (partly fixed)

- **Found by** an independent model tester of the fix for [TR-45](tr-45-many-forged-chains.md). 0.2 does the same.
- **Showed as** a member that could not pay after a replacement with no grace, and raised an alarm. With `export --next` and a reload it paid again.
- **Cause.** A CA leaves behind the keys ahead of any that has a chain, since another CA may have retired them. The thief needs only the next key's public half.
- **Fix.** At a TRC with no grace the CA goes back to its register as it was read, and follows no chain of a dropped root, for each member whose listed key still has a chain.
- **Left.** Where that chain has run out or was displaced, the thief's looks like one from before the CA's own restore. Passing over it there would have every CA
  whose register is long behind, which raises no alarm, certify a key that the member no longer holds.
- **Cost.** A CA whose register has missed a `retire` of the last three days certifies the retired key again after such a rollover. A member that has dropped that key
  is then cut off, with an alarm, until the CA runs `retire`.
- **Test.** `a_stolen_root_moves_no_member_on_to_its_next_key`, which failed without the fix. `a_stolen_root_moves_no_member_on_whose_own_chain_has_run_out` is expected to fail.
