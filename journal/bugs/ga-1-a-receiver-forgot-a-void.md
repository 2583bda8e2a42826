# GA-1: A receiver forgot the void of a stored message, which was then booked

- **Found by** a model tester.
- **Showed as** a withdrawn message being booked after its payer's disk went back, later than the receiver's `--keep`, in 6 of 6 runs.
- **Cause.** A received void was kept for `--keep` from when it was written. Since a payer's log may go back, that void is the only witness of the withdrawal.
- **Fix.** A received record that bars a try is kept as a verdict is: until that try's deadline, and then for `--keep`. That goes for a later record which only carries the mark, too. A void of every try now gives the key's latest deadline as its `until`, which earlier releases read as before.
- **Cost.** A void takes a key's room at the receiver for as long, and for 7 days at least after a DELETE.
- **Test.** `test_receiver_keeps_the_void_of_a_stored_message`.
