# GW-14: The sender's audit line omitted networks that the message crossed

- **Found by** an independent model tester.
- **Showed as** `networks: []` for a body that had reached another gateway and been declined.
- **Cause.** The library dropped the paths of a message that was not sent, and the gateway kept only the last attempt's.
- **Fix.** `Endpoint::send_by` reports paths with every outcome, and the gateway gathers them over all attempts, for the
  reply and the line.
- **Test.** `a_line_names_the_networks_of_attempts_that_were_declined`.
