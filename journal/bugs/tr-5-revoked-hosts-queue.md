# TR-5: The gateway delivered a revoked host's queued payments

- **Found by** an independent model tester.
- **Showed as** 44 payments POSTed 8 s after their sender was revoked.
- **Cause.** Trust was checked when a message was taken from the library, and not after the waits for a turn and for the
  disk.
- **Fix.** The gate asks the message's `Permit`, time and trust together, before each write, and `recv` does so before it
  links a file. A message of which no byte was written is declined.
- **Test.** `a_message_that_waits_for_its_turn_is_not_posted_once_its_sender_is_revoked`.
