# CLI-12: A policy that extended itself, or had a YAML tag, allowed every network

- **Found by** an independent model tester.
- **Showed as** a payment crossing a denied network, in two ways: a strict policy that extended itself by mistake,
  beside an open one; and `sequence: !1-ff00:0:110 0*`, meant as "not".
- **Cause.** The policy that applies is the one that nothing extends, so a circle struck itself out and was never
  resolved. And the YAML library skips tags that it does not know.
- **Fix.** Every policy of a file is resolved before one is chosen, and a circle, a missing name or a policy without a
  rule anywhere refuses the file. Any tag refuses a policy, and a lab's topology or scenario.
- **Not taken.** The library's `reject_unsupported_tags` leaves tags that it knows. Asking its parser for any tag also
  covers a bare `!`, with which `! 1-ff00:0:110 0*` means the opposite of what was meant.
- **Tests.** `a_mistake_in_any_policy_of_a_file_refuses_the_file` and
  `an_exclamation_mark_is_refused_and_not_skipped_as_a_tag`.
