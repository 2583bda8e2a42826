# Three slips with `pki` that exited 0

- **Found by** independent model testers, as leads.
- **Showed as** `keys --replace` with a mistyped `--net` making a new folder, so that the stolen secrets stayed; `host revoke` in
  another member's folder reporting a revocation that bound nobody; and an update that starts after its predecessor's end.
- **Fix.** `--replace` needs the key that it replaces. `host revoke` refuses a key where the folder has granted only others, unless
  forced. `trc build` refuses a start that leaves a gap.
- **Test.** `slips_that_would_leave_the_network_as_it_was_are_refused`.
