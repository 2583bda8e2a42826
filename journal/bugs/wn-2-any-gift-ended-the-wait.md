# WN-2: A gift from a restored folder had a root holder vouch for a former owner

- **Found by** a model tester of the fix for [VN-6](vn-6-root-holder-on-empty-disks.md).
- **Showed as** a name that led to its former owner, after a holder had lost its disks and its folder, and gave another BIC.
- **Cause.** We took any root's claim as the operator's word that the folder had the last change. A routine gift says no such thing.
- **Fix.** Only a domain's first claim, or one with `--take-over`, ends the wait. Other changes of BICs are refused meanwhile, and say why.
- **Test.** `tests/system/names/test_gift_from_a_restored_folder_revives_no_former_owner.py`.
