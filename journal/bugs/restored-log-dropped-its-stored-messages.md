# A moved or restored log dropped its stored messages

- **Found by** the project's own records.
- **Showed as** messages that were confirmed as `stored` and never arrived, after a log was copied to another disk. The first start even deleted their bodies.
- **Cause.** [A copy cannot know](../proofs-of-not-sent.md) what the original did later, and so gave them all up.
- **Fix.** It holds them, with their bodies. `tessa gateway resend` releases them. Each is then voided at all its instances, up to its deadline,
  and becomes an ordinary stored message if all of them lack it. The rest stay listed, and can be named one by one.
- **Why a command.** A DELETE withdraws a stored message with no word to anybody, and a backup is the same bytes whether or not one followed. Sending by itself would pay what a client has paid another way.
  `a_restored_log_does_not_by_itself_send_what_the_original_has_withdrawn` is that case. An option at the start was not chosen: it would be left in, and the operator needs a running gateway to settle such keys first.
- **A wrong guess.** At first the void went only as far as a round that began now would last, to leave room for further rounds. One seed in 8,000 stepped the clock back and had a key decided twice.
  It now covers the client's deadline, and [rounds may pass that](cl-1-a-void-used-up-the-rounds.md). A reply says if the key has had a later try, which a second copy of one backup must know. A receiver on an earlier build does not.
- **Test.** `settle/trials/restores.rs`, whose seeded trial restores a payer amid faults, and `gateway_log/test_moved_log_sends_its_stored_messages.py`.
- **Cost.** Held messages keep their room in the outbox until their deadlines. One waits for all its instances, not for the first.
- **What the operator answers for.** Withdrawals, and instances that were added, between the copy and the original's end. A move has neither. [Only a ledger now vouches](wg-1-resend-asked-too-few.md), which takes most of the second away.
