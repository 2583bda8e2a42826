# OP-14: `doctor` missed damaged CA, root and voting keys

- **Found by** an independent model tester.
- **Showed as** exit 0 on 9 of 18 damaged folders, from 7 of which a replica would not start.
- **Cause.** It read only what a host reads.
- **Fix.** It reads the register and every key, and names a certificate of the newest TRC that is there without its key.
- **Test.** `tests/system/health/test_doctor_finds_damaged_keys.py`.
