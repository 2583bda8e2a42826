# GP-7: On thin lines between seats, one large stored message deposes the leader (open)

- **Found by** a model tester.
- **Showed as** one or two elections, and 507 for 19 of 44 and 30 of 33 small payments, with 4 MiB at 8 Mbit/s. With 16 MiB, 20 Mbit/s deposed the leader in 1 run of 6.
- **Since** the group's times follow its pace, the small payments passed in 4 runs of 4. Three of them still had elections, which the test now counts.
- **Cause.** Probably, by reading: heartbeats wait behind entries on one connection, with up to 1 MiB in a message.
- **Untried fix.** A connection of their own for heartbeats and votes.
- **Test.** `groups/test_large_stored_message_stops_no_group.py` is expected to fail.
