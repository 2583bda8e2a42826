# TB-3: A founder that went back to before its group ran alone beside it

- **Found by** a model tester.
- **Showed as** a stored message that was paid after the group had settled it `not_sent`, in 3 runs of 3. The first seat's machine had gone back to a snapshot from when it was a lone gateway, with its former options. It started under the group's id, and was healthy. Every replica was up.
- **Cause.** A seat told no witness, so the replicas' mark stayed at the lone log's last record, which the snapshot has.
- **Fix.** Each seat, once it has a log, has the replicas keep the mark that ends a lone log, with the log's own id for the copy's. A lone gateway that finds it does not start. Seats ignore what they hear, so it refuses nothing else. It uses the lone witness's connections and loop, and no new message.
  All three send it, for as long as they run, so neither replicas that were down at the founding nor the mark's 400 days undo it.
- **Test.** `groups/test_founder_from_before_its_group_pays_nothing.py`.
- **Cost.** A thread at each seat, and a connection to each replica with one `save` in 20 s. A snapshot from before a founding that was given up now needs `--new-id`.
- **What is left.** The replicas must be in reach, as for any rollback (RB-2). By reading, `--found` does not ask them whether the lone log has gone back just before it.
