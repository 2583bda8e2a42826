# GA-6: A hung service had another service's large payments refused

- **Found by** an independent model tester.
- **Showed as** `not_sent` for each file of 2 MB to a healthy URL, while another URL hung on eight statements of 4 MB from the same member.
- **Cause.** Slots are for each URL, but a member's 32 MiB for long messages are for the whole gateway.
- **Fix.** Once a URL has had one of a member's long messages for a second, it declines those that would take it past half of that room. A gateway with one URL counts nothing.
- **Tests.** `a_slow_application_leaves_half_of_a_members_room_to_the_others`, and [the tester's case](../../tests/system/applications/test_hung_service_holds_up_no_large_payment.py).
- **Cost.** A declined body crosses the network again.
- **What is left.** Two URLs that hang can still fill the room, and so can 32 MiB that reach one within its first second.
