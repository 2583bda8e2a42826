# CLI-8: `send` lost the outcome when its standard error failed

- **Found by** an independent model tester.
- **Showed as** exit status 134 in place of 1, 2 and 3, with later files never tried.
- **Cause.** `eprintln!` panics when it cannot write.
- **Fix.** `note!`, which ignores the error. Clippy denies the printing macros.
- **Test.** `tests/system/files/test_exit_code_of_send_gives_the_outcome_without_output.py`.
