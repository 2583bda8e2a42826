# PAY-9: Payments crossed a carrier that their receiver forbids

- **Found by** independent model testers, who later split it into RT-21, RT-22, RT-25 and RT-27.
- **Showed as** 1,600 to 3,700 such packets in 4 runs of 26, and 900 to 2,400 in 4 of 18 more.
- **Decoded,** they were the payer's payments and probes, and their receipts. None was in an answer's session, so promise 6 had held. The cut in the test was not the cause.
- **Causes.** [The payer did not look for shared paths](rt-21-no-lookup-for-shared-paths.md), [left them for a stall](rt-25-stall-or-slight-loss-ended-steering.md)
  or [a protected payment](rt-22-protected-payment-ended-steering.md), and [the herald was not steered](rt-27-heralds-probes.md).
- **Fix.** [Keeping to shared paths](../keeping-to-shared-paths.md). A first attempt caused GW-88.
- **Test.** `tests/system/policy/test_answers_obey_both_ends_across_a_cut.py`. Its script was unsure whenever the first exchange did not happen to touch both carriers, so other gateways now pay through each one first.
- **Found in trying the fix:** [a large payment](ws-3-bulk-ended-steering.md) and [slight loss on a long path](ws-4-slight-loss-on-a-long-path.md) still ended the steering.
