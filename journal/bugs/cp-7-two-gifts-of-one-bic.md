# CP-7: Two root holders both gave one BIC

- **Found by** a model tester.
- **Showed as** two commands that succeeded, and a member that had silently lost the BIC.
- **Cause.** A turn was its member's, and a BIC is its domain's.
- **Fix.** Claims to BICs are stored by a quorum of the root holders.
- **Test.** `tests/system/names/test_only_one_of_two_gifts_of_a_bic_succeeds.py`.
