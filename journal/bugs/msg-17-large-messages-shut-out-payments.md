# MSG-17: Two messages of 16 MiB shut out all payments to that receiver

- **Found by** an independent model tester.
- **Showed as** 503 for a payment of 7 bytes, after 5 s, on a line of 20 Mbit/s.
- **Cause.** Small and large messages shared one limit a session, and one a host.
- **Fix.** Each size has its own 32 MiB in a session, and the last 32 MiB of a host are for small ones.
- **Cost.** A session can hold 64 MiB, and large messages have 224 MiB of a host.
- **Test.** `large_messages_leave_room_for_payments`.
