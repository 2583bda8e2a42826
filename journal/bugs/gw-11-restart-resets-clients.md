# GW-11: A planned restart closed clients' connections with no outcome

- **Found by** an independent model tester.
- **Showed as** 17 to 25 POSTs without a reply over ten restarts, and a broken pipe in a slow upload.
- **Cause.** The listener was dropped with its queue, connections without a request were closed unread, and the rest had 2
  s.
- **Fix.** A filter drops new SYNs, the handshakes under way get up to 2 s, and the queue is emptied before the listener
  closes. They first got a fixed 100 ms, and the first test below failed once on starved cores, probably as a client took longer. Each connection has 2 s for its first request, and a body its usual 30 s.
- **Cost.** A stop takes 0.1 s longer, and up to 34 s with a slow client. A SYN that is dropped costs its client a second.
- **What is left.** A request can cross the close of an idle connection, as with any HTTP/1.1 server.
- **Test.** `a_client_that_connects_during_a_stop_is_answered_or_refused`,
  `a_connection_that_was_made_gets_its_outcome_however_slow_its_request`, `a_stop_waits_for_a_handshake_that_has_lost_a_packet`.
