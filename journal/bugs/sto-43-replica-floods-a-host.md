# STO-43: A replica that flooded a host froze it

- **Found by** reading, after [STO-35](sto-35-ended-chains-went-round.md), where hosts stood still for up to 76 s.
- **Showed as** a host that sent nothing and told no outcome for as long as one replica sent faster than it could verify.
- **Cause.** A host that is a second behind reads on before it sends, since new roots may be waiting. That was bounded by 16,384 messages, not by
  their cost, and if it took a second it began again. One message could hold 25,000 signatures, and frames of unknown kinds were skipped without end.
- **Fix.** One reading of one replica may cost 400 ms of processor time; then the host leaves it, and subscribes afresh. A message counts for
  64 link states or 1,024 pieces of trust material at most, which no release exceeds. 8 MiB without a known message end the connection.
- **Left.** Such a replica still costs its hosts 400 ms each time that they come back to it. By reading, a host that was paused through some 10,000 link states
  leaves its honest replicas too, and its open sessions may then send for half a second before it has a new TRC.
- **Cost.** One reading of the thread's clock for each message from a replica.
- **Test.** `a_replica_that_floods_a_host_never_holds_it_for_a_second`, `nor_does_one_that_sends_only_what_this_release_skips`.
