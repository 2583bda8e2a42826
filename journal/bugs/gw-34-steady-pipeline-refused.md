# GW-34: A steady pipeline was refused as timed out, once every timeout

- **Found by** an independent model tester.
- **Showed as** 6 to 9% of payments "not sent", and a few unknown, for a client that kept over 64 KB under way on one connection. There was no fault. 0.2 paid them all.
- **Cause.** The fix of GW-1 dated waiting requests by the last moment at which the socket was empty, and this one never was.
- **Fix.** Each look at the socket notes how many bytes have come. A byte is dated by the last look at which it had not.
- **Considered.** That alone would date as fresh what had waited in the client's kernel, behind a closed window, while the gateway was stalled. So any time
  past 250 ms between two looks counts against every byte until the socket has been empty.
- **Cost.** A pipeline of over 64 KB whose payments often take more than 250 ms gathers that time, and has a window's worth refused once it makes up a timeout.
- **Test.** `repro/gateway/gw34_*`, and `a_steady_pipeline_is_dated_by_its_depth_and_a_stall_counts_against_what_follows`.
