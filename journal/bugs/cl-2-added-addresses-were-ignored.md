# CL-2, CL-3, CL-4: A stored message ignored an added address, or gave a false reason

- **Found by** a model tester.
- **Showed as** 202 `stored` for a repeat that gave a live address, which then got no offer: after a POST by name (CL-2), or as the 33rd (CL-3). And a fresh message's reason said that its timeout had passed (CL-4).
- **Cause.** A try by name offered only to what the name listed. A full list dropped the newest address, which is the likeliest to work. An untried instance had one text, also while the try was open.
- **Fix.** The record lists the addresses that the client has added, and those are offered without the name. One that the record has from the name is not added, so a repeat does not bring it back once it is retired. A full list drops one that cannot have the message.
- **Test.** `outcomes/test_stored_message_takes_each_added_address.py` and `outcomes/test_stored_message_is_given_a_true_reason.py`. That one depends on a race, so `a_fresh_message_is_not_told_that_its_time_is_up` plays CL-4 in the seeded world. It fails with the fix taken out.
- **Cost.** A record with such a list cannot be read by earlier builds.
