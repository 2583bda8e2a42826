# GW-29: The sender got 200, and the gateway hung up on an application that was still reading

- **Found by** an independent model tester, as what the fix for GW-6 had left.
- **Showed as** a handler that streamed its reply, and died of a failed write with 970,000 of 1,048,576 bytes read.
- **Cause.** The connection was closed once the application's kernel had the body, or after 1 s or 64 KiB of reply.
- **Fix.** A 2xx reply is read to its end: until the message's limit, and after that while it goes on, up to 60 s. The
  acknowledgement does not wait for that.
- **Cost.** A reply that never ends holds one of the 1,024 places until the limit, where it held it for 1 s.
- **Test.** `an_application_that_streams_its_reply_while_it_reads_is_not_hung_up_on`.
