# CLI-90: A policy that extended another and added a denial dropped the inherited ones

- **Found by** an independent model tester.
- **Showed as** a payment that crossed a network which the extended policy forbids, with no warning.
- **Cause.** In SCION a policy's own `acl` or `sequence` replaces the inherited one. We had refused that only between two extended
  policies, and not even there if one extended the other: we took a replacement to be meant, and said so in the manual.
- **Fix.** The rule that applies must forbid all that every replaced one does, or the file is refused. The special case is gone. Both comparisons are exact now.
  Two access lists are compared at the overlap of each denial with each permission. Two sequences are followed together over one hop of each sort,
  which gives the shortest run of hops that would be let through; after 200,000 steps the file is refused as too intricate.
- **Speed.** Two lists in which 2,040 permissions each cross 2,040 denials took 4.1 s to compare, and a reload waits for that. Skipping the denials behind the first entry that
  covers a permission made it 0.1 s. Lists that cross in the other order can still take seconds.
- **The same kind elsewhere.** A YAML merge (`<<: *base` beside an own `acl`) dropped the rule in the same way, also in the lab's scenarios, and is refused.
  So is an entry of a scenario's `policies` that earlier ones hide from one of its networks. `options` was refused already.
- **Not chosen.** To join the rules: the same file would then mean one thing here and another in stock SCION. To demand equal sequences, as between two
  extended policies before: that refuses every narrowing, such as `1+ 2+` over `0*`.
- **Cost.** A file that lifts a denial on purpose must drop its `extends`. Each key is judged alone, so an `acl` cannot make up for a wider `sequence`.
- **Test.** `a_policys_own_rule_lifts_no_inherited_denial`, `a_merged_rule_is_not_replaced`, two properties that compare with brute force
  (`an_acl_is_refused_exactly_if_it_lifts_a_denial`, `a_sequence_is_refused_exactly_if_it_allows_more`) and `tests/system/policy/test_own_acl_never_lifts_an_inherited_denial.py`. All failed before.
  `a_named_policy_takes_what_it_lacks_from_the_last_that_it_extends` asserted the bug, and now repeats the inherited denial.
