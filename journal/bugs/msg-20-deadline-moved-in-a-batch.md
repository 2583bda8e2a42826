# MSG-20: A stall moved the deadline of a batch's first message

- **Found by** reading, after one collapsed run of `transit-rollover.yaml` had broken `delivered_once` exactly once. That run kept no
  example, so **this is its likely cause, not a proven one**. It fits: it takes a host that stalls for seconds, and hits one message a stall.
- **Showed as** a message with a timeout of 0.1 s that left 2.4 s after its deadline, with a new deadline. A receiver could take it
  after the time from which it is safe to ask. 0.2 has the same fault.
- **Cause.** After a stall the driver catches up with its directory, and then turned the deadline back into a timeout. That cannot be
  negative, so a deadline in the past became the present. The next message of the batch set the sender's time back to the batch's
  reading, and by that the first was not late. It takes a batch of 32, since a smaller one is judged at the next flush.
- **Fix.** The sender is given the deadline itself, and a submission never turns its time back.
- **Test.** `stalls::nor_does_it_move_that_of_the_first_message_of_a_batch`.

## The other ways to a count of one

| The checker counts | Why we do not think it was that |
| --- | --- |
| Delivered twice | A message gets a second number only on an authenticated "returned", or if it first left after the receiver last forgot a session. A rollover keeps a peer's `Authority`, so its run does not seem to change |
| "Not sent", but delivered | Only a message whose last byte has not left, or that was returned, ends so. A closed session never opens again |
| Acknowledged, but not delivered | The receiver's floor passes only what is acknowledged, or what the sender has finished with. The lab notes a delivery before the receipt leaves |
| Handed over late by the receiver | Its limit rests on clocks that are read after the packet came, also for handshakes that were held |
| Never told | Every session with a message has a chore by its deadline. A host that is not run until the lab ends would leave many |
| A slip of the lab's | It reads its own clock on the safe side of the driver's, at both ends |
