# GW-36: A planned stop discarded the replies of a client that pipelines

- **Found by** an independent model tester.
- **Showed as** a reset, and no reply for about 1,000 of 1,500 delivered payments, for a client that read a little late. 0.2 did the same.
- **Cause.** The socket was closed with requests unread. The kernel then resets, and drops what it has yet to send.
- **Fix.** However a connection ends, the gateway shuts down its half and discards input, until the client's end comes, or that has acknowledged everything
  and is quiet (see also [GW-39](gw-39-lost-client-holds-up-a-stop.md)). It gives up after 30 s, and does none of this for a client that was never admitted.
- **Cost.** A stop takes 250 ms longer if a connection is idle.
- **Test.** `a_client_with_unread_requests_gets_all_of_its_replies_however_late_it_reads`, `tests/system/outcomes/test_planned_stop_gives_a_pipeline_every_reply.py`.
