# WC-2: Names lapsed when a root holder's disks were replaced one by one

- **Found by** a model tester of the fix for [VN-6](vn-6-root-holder-on-empty-disks.md), which caused it.
- **Showed as** lapsed names and refused gifts while any neighbour was down, though each replica had caught up before the next was emptied.
- **Cause.** Whether a replica had made up for its disk was judged anew from its siblings' latest answers. So it ceased to be whole when the next one came back empty.
- **Fix.** A replica that has once been whole stays so.
- **Test.** `tests/system/names/test_names_outlast_disks_that_are_replaced_one_by_one.py`.
