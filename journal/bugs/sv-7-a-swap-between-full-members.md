# SV-7: A replica never caught up with a swap of BICs

- **Found by** a model tester, on b8d33ca1. 0.4 has it too.
- **Showed as** a replica that kept the former owner for good, after two members with 256 BICs each had swapped one while it was stopped.
- **Cause.** Each of the two entries was refused as a member's 257th until the other was taken. A limit that depends on the order of changes cannot be checked by whoever hears them in any order.
- **Fix.** Only the command checks a member's limit. The domain's bounds the memory, and never shrinks, so order does not matter to it.
- **Tests.** `test_replica_catches_up_with_moves_between_full_members` and `a_table_catches_up_with_a_swap_between_two_members_that_have_all_their_bics`.
