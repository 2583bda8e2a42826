# GP-4: One seat's hung application stops payments at all three (open)

- **Found by** a model tester.
- **Showed as** about 290 of the 800 payments to the sound seats `not_sent`, from when 256 hung, in 2 runs of 2. Each `/health` said ok. Three lone gateways acknowledge all 800.
- **Cause.** By reading: the leader keeps its slots and its pace for each service, and not for each seat.
- **Untried fix.** Put the seat into that line's key.
- **Test.** `groups/test_hung_application_holds_up_no_other_seat.py` is expected to fail.
