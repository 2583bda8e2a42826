# OP-8: A CA whose key was on a standby replica renewed no certificate

- **Found by** an independent model tester.
- **Showed as** a member's certificate running out while the CA's replica said ok.
- **Cause.** Only the speaker issued, and the speaker is chosen without regard to who has the CA's key.
- **Fix.** Every replica with the key issues, a standby once its store is ready and its clock confirmed. A standby
  counts as one place further back in the line of CAs, so it does nothing while the speaker does the work. Its chains
  reach the speaker through the store.
- **Test.** `tests/system/certificates/test_ca_on_a_standby_renews.py`, and
  `a_standby_renews_what_the_speaker_has_not_and_nothing_else` for the turns.
