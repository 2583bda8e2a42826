# GW-2: A pause between two clock readings moved the deadline

- **Found by** an independent model tester.
- **Showed as** a delivery 4.2 s late, and a Tessa-Deadline 5.5 s late, with SIGSTOP just after one particular reading.
- **Cause.** A deadline was turned into a duration, and back with a later reading.
- **Fix.** One `Deadline` is fixed from the request's arrival and passed unchanged to `Endpoint::send_by`. For
  Tessa-Deadline the wall clock is read first, and for `ask_after` last, so a pause errs on the safe side.
- **Test.** The scripts gw02a and gw02b, which stop real processes at each reading in turn.
