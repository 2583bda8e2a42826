# GW-11: A planned restart closed clients' connections with no outcome

- **Found by** an independent model tester.
- **Showed as** 17 to 25 POSTs without a reply over ten restarts, and a broken pipe in a slow upload.
- **Cause.** The listener was dropped with its queue, connections without a request were closed unread, and the rest had 2
  s.
- **Fix.** A filter drops new SYNs, the handshakes under way get 100 ms, and the queue is emptied before the listener
  closes. Each connection has 2 s for its first request, and a body its usual 30 s.
- **Cost.** A stop takes 0.1 s longer, and up to 32 s with a slow client. A SYN that is dropped costs its client a second.
- **What is left.** A request can cross the close of an idle connection, as with any HTTP/1.1 server.
- **Test.** `a_client_that_connects_during_a_stop_is_answered_or_refused`,
  `a_connection_that_was_made_gets_its_outcome_however_slow_its_request`.
