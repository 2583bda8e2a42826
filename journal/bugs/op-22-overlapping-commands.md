# OP-22: `pki` commands that overlapped undid each other

- **Found by** an independent model tester.
- **Showed as** six parallel approvals of which one reached the register, and a replaced CA key that came back.
- **Cause.** Each command read the register and key, and later wrote both back, with no lock.
- **Fix.** A command that changes or copies a folder locks it before it reads anything, and waits up to 60 s for its turn.
- **Test.** `approvals_side_by_side_all_reach_the_register`.
