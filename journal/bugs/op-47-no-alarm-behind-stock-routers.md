# OP-47: No page raised an alarm while a member with only stock routers was cut off

- **Found by** an independent model tester.
- **Showed as** `ok` from every replica with all links cut. So it was while all of a member's Tessa routers were dead.
- **Cause.** A speaker that hears nothing cannot tell that from its own isolation, and signs nothing. The alarm of OP-12 goes by what is signed.
- **Fix.** The speaker raises an alarm while every router is silent and no probe is answered.
- **Cost.** None.
- **Test.** `a_member_with_only_stock_routers_says_that_it_is_cut_off`.
