# MSG-3: A quiet flow stopped once its host had sent 2^32 packets to that peer

- **Found by** an independent model tester.
- **Showed as** 10 minutes of "busy" on one flow, after 48 minutes of a flood on another.
- **Cause.** A session's packet numbers follow its peer's counter, but it was retired by the count of its own packets.
- **Fix.** A session takes no new messages, and sends no search's probes, once half of its numbers have gone.
- **Not covered.** A message that stays unsettled while 2^31 more packets go to its peer can no longer be resent or
  asked about. Its outcome is still true.
- **Test.** `a_flow_goes_on_when_other_flows_have_used_up_its_packet_numbers`.
