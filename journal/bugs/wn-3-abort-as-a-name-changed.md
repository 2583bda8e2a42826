# WN-3: A payer aborted when a name changed while its payments waited for room

- **Found by** a model tester, in the fix for VR-1, before any release had it.
- **Showed as** "`async fn` resumed after completion", at the 8th and the 19th change of a hung receiver's instances.
- **Cause.** The engine had just ended the send as busy when its name went astray. A busy send is submitted again, and that polled the finished future.
- **Fix.** A send that has been withdrawn ends so, also if the engine's reason was that it is busy.
- **Test.** `tests/system/names/test_gateway_outlives_a_new_instance_while_payments_queue.py`.
