# OA-1: A moved log paid a key that it had called `not_sent`

- **Found by** a model tester.
- **Showed as** a DELETE under the log's former id saying `not_sent`, and the same gateway paying the key at the name's next site, in 8 of 8 runs.
- **Cause.** A DELETE for a lost log only asked the ledger. A former id counts as lost, but that log runs on as its copy, with the stored message.
- **Fix.** A DELETE for a lost log first voids the key in the log that answers, if that is its copy or has the key. A verdict there is the reply. Otherwise the inquiry follows, and also covers the arbiter that this log may have offered the key to.
- **Cost.** Such a DELETE writes a record, so it gets 507 from a full log. It also withdraws a stored message when its own reply is 421 for want of a ledger.
- **Test.** `test_void_under_a_moved_logs_former_id_holds`.

The tester proposed to ask every instance of the record and of its name too. That was not taken: the manual lets a client leave out a dead instance that had the ledger, and the record would bring it back.
