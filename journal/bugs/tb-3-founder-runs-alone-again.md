# TB-3: A founder that goes back to before its group runs alone beside it (open)

- **Found by** a model tester.
- **Showed as** a stored message that was paid after the group had settled it `not_sent`, in 3 runs of 3. The first seat's machine had gone back to a snapshot from when it was a lone gateway, with its former options. It started under the group's id, and was healthy. Every replica was up.
- **Cause.** A seat tells no witness, so the replicas' mark stays at the lone log's last record, which the snapshot has.
- **Untried fix.** Have each seat send one mark that ends the lone log. A seat never asks for marks, so that refuses nothing else.
- **Test.** `groups/test_founder_from_before_its_group_pays_nothing.py` is expected to fail.
