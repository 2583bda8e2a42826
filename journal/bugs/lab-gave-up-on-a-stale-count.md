# The lab gave up on a start that was going well, and praised a run that refused a third

- **Found by** a model that did not write the code, on `global-peak.yaml` and `transit-peak.yaml`.
- **Showed as** "the lab did not start: 0 flows are connected", and as "Every promise held" with 36% refused.
- **Cause.** The lab read the count of connected flows, asked all replicas for their counters, and then judged the count by the time of day.
  Starved replicas made the asking outlast the 30 s of patience. The verdict's last line knew only the promises, which a network also keeps by refusing.
- **Fix.** All three waits of a start share `Advance`, in which only two readings can show that nothing moves. The verdict adds what was refused or unknown.
- **Tests.** `a_start_is_stuck_only_between_two_readings` and `a_verdict_that_every_promise_held_says_what_was_not_carried`.
