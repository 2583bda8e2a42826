# CLI-27: YAML dropped a policy's rule in silence

- **Found by** an independent model tester, as leads, and by a developer who tried 46 odd texts on the parser.
- **Showed as** a policy that allowed everything: with two `<<` keys, or `<<: [a, b]`, of which the second had the denial;
  with a rule behind U+0085, U+2028 or U+2029 in a comment; and with `sequence: &1-ff00:0:110 0*`.
- **Cause.** The first merge wins, and is not counted as a repeated key. Those characters end a line in YAML 1.1, which
  stock SCION reads, and in some editors, but not in YAML 1.2. A word that starts with `&` is an anchor.
- **Fix.** The check that refused tags refuses these too. One merge, and anchors that are used, work as before.
- **Sound already.** Second documents, text after the first, NUL, and keys repeated in another spelling or by an alias.
- **Test.** `a_rule_that_yaml_would_drop_is_refused`.
