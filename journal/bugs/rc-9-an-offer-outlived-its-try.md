# RC-9: A settled payment went on crossing networks that its record lacked

- **Found by** a model tester.
- **Showed as** a POST at a ledger's first instance 9 s after the second had acknowledged the payment, across a core that the payer's line did not list.
- **Cause.** The try counted the offer as lost, but nothing ended its call, which was resent until the deadline.
- **Fix.** An offer is withdrawn when it is given up, and at a DELETE, which are the two ways for a try to end before its offer. The try takes in the paths of a given-up offer until that call has ended, so its line is no longer `estimated`.
- **Test.** `gateway_log/test_settled_payment_crosses_no_unlisted_network.py`.
- **Cost.** After a DELETE, a verdict may have to wait for the void's reply.
