# AD-11: `export router` stopped a host that shared the folder

- **Found by** an independent model tester.
- **Showed as** a host that no longer started, while `doctor` found no fault.
- **Cause.** The export overwrote the `host_ip` that the grant had written.
- **Fix.** Without that setting a host binds its grant's address. An export that would set another is refused.
- **Cost.** None.
- **Test.** `tests/system/reloads/test_export_leaves_a_host_in_the_same_folder_its_address.py`.
