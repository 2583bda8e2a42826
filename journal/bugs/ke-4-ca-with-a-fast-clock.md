# KE-4: A CA renewed nobody after its clock had been ahead

- **Found by** an independent model tester.
- **Showed as** a domain whose certificates all ran out, with `/health` at `ok`, after its CA had started with a clock that was days ahead for 5 s.
- **Cause.** After each try the CA leaves a member alone until a time on the wall clock. That time stayed in the future, and so did a failed try's alarm.
- **Fix.** When its clock goes back, the CA ends all its waits and looks at every member again.
- **Not chosen.** To issue only once the clock has been compared. A replica and its routers may share a wrong clock, and a CA must certify itself before it can talk to anybody.
- **Left.** The certificates of those seconds stay, and count from their start.
- **Cost.** None.
- **Test.** `a_ca_whose_clock_was_ahead_goes_on_renewing_and_retiring`, which failed before.
