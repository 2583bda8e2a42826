# OP-33: A running host of a former core could not pay beyond its parent

- **Found by** an independent model tester. 0.2 does the same.
- **Showed as** "not sent" for good, although a host that was started anew paid. Likewise a final "no path exists" at a
  host whose folder lacked a new interface.
- **Cause.** A host took up the new topology but for `core`, and so asked for its member's stale core segments. And it
  took a segment that it could not use for one that did not exist.
- **Fix.** When `core` changes, it drops its sets and looks every route up again. A segment that leaves by an unknown
  interface keeps a refusal from being final, and is used once the interface is known.
- **Test.** `tests/system/reloads/test_running_host_of_a_former_core_pays.py`, and `an_interface_that_the_host_has_yet_to_be_told_of_makes_no_refusal_final`.
