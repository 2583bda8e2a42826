# CLI-34: Two more policies were taken although their denial did nothing

- **Found by** an independent model tester, as leads. They are gaps in the fixes of [CLI-26](cli-26-denial-in-vain.md) and [CLI-27](cli-27-rules-that-yaml-dropped.md).
- **Showed as** `["+ 1", "- 0-ff00:0:110", "-"]` allowing 1-ff00:0:110, and a second merge key that is spelt as an alias dropping its rules.
- **Cause.** A denial was in vain only if one earlier entry covered it. An alias was not taken for what it names.
- **Fix.** A denial is also refused if no later entry would allow anything that it names, and an earlier permission overlaps it without being an
  exception to it. An alias counts as its anchor's node, so a merged list is refused in that spelling too.
- **Cost.** Stock SCION takes such a list. Here its denial must move up, or go.
- **Tests.** `a_denial_behind_a_wider_permission_is_refused`, `a_rule_that_yaml_would_drop_is_refused`.
