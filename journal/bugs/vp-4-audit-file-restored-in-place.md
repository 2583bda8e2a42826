# VP-4: An audit file that was restored in place lacked payments

- **Found by** an independent model tester.
- **Showed as** a gap, with no alarm, after `cp backup audit.jsonl`.
- **Cause.** The fix of [LG-16](lg-16-restored-audit-file-had-a-gap.md) looked only at a file with another inode.
- **Fix.** A file that has shrunk goes on from its last line too.
- **Test.** `tests/system/gateway_log/test_audit_file_restored_in_place_has_no_gap.py`.
