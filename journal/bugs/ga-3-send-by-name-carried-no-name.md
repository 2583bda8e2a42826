# GA-3: `tessa send statements@BIC` was delivered to the payments' application

- **Found by** a model tester, at a gateway with a URL for `statements@*` and a plain one.
- **Cause.** `Named` only resolved the name, so the message arrived as one by address.
- **Fix.** The name travels at the end of the label, and the receiving host takes it off. The welcome has a flag for that. A peer without it is refused the message before any byte leaves, as for a call, and `Named` then sends it without the name. Such a gateway has only one URL.
- **Test.** `applications/test_send_by_name_reaches_its_service.py`, also with a receiver on 0.4.
- **Cost.** About 35 bytes a message. Each message to a peer on 0.4 is submitted twice at its own host. A program that drives an `Engine` itself sees the name in the label.

| Option | Why not |
| --- | --- |
| A new version of the gateway's label | A gateway on 0.4 declines it, and the label belongs to the program |
| Send again without the name after a decline | A new gateway declines for other causes too, and the second message would then reach the wrong application |
