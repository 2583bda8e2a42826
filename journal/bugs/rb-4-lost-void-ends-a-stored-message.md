# RB-4: A lost try's void ends a stored message early (not fixed)

- **Found by** seed 612836 of the rollback trials, one of 8,000. Of 3,000 more, one ended in the same way.
- **Trace.** A stored try ends early, and is voided at its instances up to its deadline. The disk goes back. The client stores the key again, with a deadline 0.8 s earlier. Its round meets the void, and so does one with its own deadline. It ends as `not_sent`, which is true.
- **Why it stays.** The lost run may have told that `not_sent`, which covers this deadline too. Passing the void would make it false. A new try with a later deadline is paid.
- **Test.** `a_stored_message_outlasts_the_void_of_a_lost_later_try` is expected to fail.
