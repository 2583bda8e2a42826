# TR-24: A host tried only once to save a revocation

- **Found by** an independent model tester of the fix for [TR-9](tr-9-new-host-paid-a-revoked-one.md).
- **Showed as** a revoked host's payment accepted at a start with no replica, after the folder had been read-only for 3 s.
- **Cause.** A failed write was only logged.
- **Fix.** It is tried again each time the host looks at its folder. While the folder lacks a decision that takes trust away,
  the host raises an alarm. A read-only folder that lacks none is no fault.
- **Test.** `tests/system/revocation/test_host_saves_it_once_its_folder_is_writable.py`.
