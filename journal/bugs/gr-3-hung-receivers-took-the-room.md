# GR-3: Hung receivers took the room of all stored bodies

- **Found by** an independent model tester.
- **Showed as** 507 for 35 of 39 files of 2 MB to a healthy member, while eight others hung.
- **Cause.** An offer with no answer steps aside after a second, and its line loads the next body. A member could hold sixteen times what was left, so eight left 1 MB of 128.
- **Fix.** A body in the outbox can wait there. So it is loaded only if its member then holds no more than is left, or holds nothing else. Eight leave 14 MB, and clients' bodies keep their larger share.
- **Test.** `hung_receivers_leave_room_for_a_body_that_a_client_stores`. In [the tester's case](../../tests/system/gateway_load/test_hung_receivers_leave_room_for_stored_messages.py), which runs with `--full`, all 39 pass.
- **Cost.** One member has at most 64 MiB of loaded bodies.
- **What is left.** Each hung member still holds one body, so 64 that hang on files of 2 MB fill the room. Letting a body go once its receiver has it would end that, but the host keeps it in case it is returned. That was not tried.
