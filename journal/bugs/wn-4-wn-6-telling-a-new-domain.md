# WN-4, WN-6: Root holders told a new domain from lost disks by the wrong sign

- **Found by** a model tester of the fix for [VN-6](vn-6-root-holder-on-empty-disks.md). Both came with our repair of its first version.
- **Showed as** 507 and an alarm in a sound domain with one holder and no BIC (WN-4). And as a former owner that counted, when one holder had lost its disk and another had been down since before the first gift (WN-6).
- **Cause.** A quorum that knew no BIC counted as whole for good, unless it was one member, which then never did.
- **Fix.** The usual rule comes first. A quorum that knows no BIC may only vote, and is whole once a root has claimed a first gift.
- **Tests.** `tests/system/names/test_name_leads_nowhere_in_a_domain_without_bics.py` and `test_root_holders_without_names_do_not_take_the_domain_for_new.py`.
- **Later,** a gift in that very state [was taken for the first](nh-2-a-gift-that-seemed-the-first.md).
