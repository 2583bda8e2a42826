# KO-6, KO-7: `doctor` named false causes in a folder that was older than the network

- **Found by** an independent model tester.
- **Showed as** a drain that a host's `doctor` blamed on the neighbour, and replaced links that it blamed on the router (KO-6). And after a restore, an ended root's CA key that could "still certify" (KO-7).
- **Cause.** It took the folder's word for what runs: a host's `drained` and links, and a member's root certificates.
- **Fix.** On a host it asks the replicas which links are drained, names the links that the host lacks, and gives `host grant` as the cure. Only roots of the latest TRC count.
- **Left.** It does not say that a restored folder lacks the present root's key. The commands that need that key do.
- **Cost.** `links_drained` in a replica's `/status`.
- **Test.** `test_doctor_goes_by_what_runs_where_a_folder_is_old.py`, both of whose cases failed before.
