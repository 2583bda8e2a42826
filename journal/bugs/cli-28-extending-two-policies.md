# CLI-28: Extending two policies dropped the first one's denials

- **Found by** a developer, who compared `extends` with SCION's source.
- **Showed as** `extends: [not_2, not_3]` allowing domain 2.
- **Cause.** That is SCION's meaning: the last `acl` replaces the others. The manual did not say so.
- **Fix.** Such a file is refused, unless the later rule forbids all that the earlier does, as in SCION's own example, or its
  policy itself extends the earlier. Every file that is taken still means what it does in SCION.
- **Not changed.** A policy's own `acl` replaces the one that it extends. That is the purpose of overriding, and files of
  the release rely on it. The manual now says so.
- **Test.** `extending_two_policies_does_not_drop_what_the_first_forbids`,
  `an_acl_that_is_as_strict_denies_all_that_the_other_does`.
