# DS-2: A disk that went back to a snapshot called a paid key `not_sent`

- **Found by** a model tester, in 3 of 3 runs. PU-2 was the same fault, after a restore that no birth time gave away.
- **Cause.** All evidence of a restore was on the disk that had gone back.
- **Fix.** [A log's silence counts only within one run](../a-disk-that-went-back.md).
- **Test.** `gateway_log/test_rolled_back_disk_calls_no_paid_key_not_sent.py`, and `settle/trials/rollbacks.rs`.
- **Left.** The holes that that entry lists.
