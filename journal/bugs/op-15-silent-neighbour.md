# OP-15: `doctor` named a silent neighbour after 62 to 73 s, not 35 s

- **Found by** an independent model tester.
- **Showed as** "No fault found" for a minute after the neighbour's only replica was killed.
- **Cause.** A neighbour counted as connected until QUIC's idle timeout.
- **Fix.** It also has to have answered the last round's question about its clock within 5 s.
- **Found on the way.** Two modules wrote `neighbours` in /status, and the one with the neighbours' clocks always lost. So
  doctor never saw those. They now have a key of their own, and the second copy of what neighbours say of a link is gone.
- **Test.** `tests/system/health/test_doctor_names_a_silent_neighbour.py`.
