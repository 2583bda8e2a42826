# WG-1, WG-4, WG-5: A held message was sent without proof that its receiver lacked it

- **Found by** a model tester of [`gateway resend`](restored-log-dropped-its-stored-messages.md), which had caused them.
- **Showed as** keys booked twice, or `not_sent` though booked: when the name did not resolve (WG-1), and when the receiver's log had been restored too (WG-5). An earlier build sent held messages at once (WG-4).
- **Cause.** "Every instance" meant those at hand, which leaves out any that only the name tells. A log vouched for a time before it began. Both had been left to a sentence of the manual. And a held record looked like an ordinary one to the earlier build.
- **Fix.** A message by name waits until that resolves and each listed instance has answered, and stays held if the BIC has moved. A log notes when it got its id, and does not vouch for a try that was opened before. A held record has a mark that earlier builds refuse.
- **Test.** `names/test_restored_log_asks_an_added_instance.py` and `gateway_log/test_restored_receiver_vouches_for_no_held_message.py`. WG-4's is in `records_of_version_2_keep_their_marks`.
- **Cost.** Messages to a receiver that first started after they were stored must be named one by one.
- **Limits.** That compares two machines' clocks, so it misses a log that is replaced within their difference of the storing. A receiver on an earlier build always vouches.
- **WR-4.** A further model tester had an older standby take over the receiver's address. A log now vouches only for the time since it last changed its address. The test is `gateway_log/test_standby_at_a_lost_address_vouches_for_nothing.py`. Two logs that take turns at one address are still the operator's to know.

## The second fix: only a ledger vouches

- **Showed as** the three limits above: an instance that nothing lists, a restored receiver of an earlier build, and two logs at one address. A model tester added a log that an earlier build had begun (KO-10).
- **Cause.** One mistake. A gateway's log knows what went through that gateway, and its void was taken for the application's. Each patch named one more way in which another log could have stood before the same books.
- **Fix.** A released message is sent only if its instances share a ledger, and that voids it. A DELETE for another log's key has always had this rule, and both now ask `shared_ledger`. The comparison of two machines' clocks and the log's note of its last move are gone.
- **Test.** `a_released_message_is_not_booked_again_beside_an_instance_that_was_added_later` and `nor_where_another_log_has_its_turn_at_the_address`, which had a key decided twice before; `test_nor_does_one_that_takes_turns_there` on real processes.
- **Tests that changed.** Those of a moved log now give the receiver a ledger, or else name each key that is listed. So does the seeded trial's operator. All still ask that every message arrives, once.
- **Cost.** Messages to a receiver with no ledger must be named one by one, also after a mere move.
- **Left (WG-1).** A site with books of its own that the original paid, and that nothing lists now. The backup and every instance in reach are then byte for byte as if it had never existed, so no rule of the copy can tell.
  The original could leave a trace only by asking the first site before it goes to another, and it goes there because the first is down. Never sending at all would leave only `resend KEY`, which asks nobody. `known_issue_nor_if_that_instance_has_a_ledger_of_its_own` shows it.

## Why the rest stays open

Take two histories with one backup. In the first nothing follows it. In the second a repeat adds a site with other books, which books the message while the first site is down. The copy, the name and the first site are the same in both, so any rule sends in both or in neither. That leaves three ways, judged by argument only:

| Way | What it breaks |
| --- | --- |
| Send in neither | `gateway resend` would send nothing, and leave only `resend KEY`, which asks nobody |
| Let no repeat add a site with other books | 4f7809c1's manual promises that, as the way past a lost site |
| Leave a trace first | Only the lost log and the unlisted site were in reach. It needs a third place that keeps payments, which Tessa does not have |

## The third fix: no blanket form

The first way above was taken. `resend` takes keys, so nothing is sent that the operator has not named, and it asks the ledger before it answers. `--force` skips the asking.

- **Deleted.** The released state: its mark in the record, the list of who had voided, the timer that watched the name, and three of five reasons. The asking is the `Inquiry` that a DELETE for a lost log already had.
- **Cost.** The operator waits for the receiver, where the gateway used to. Keys are asked one after another.
- **What stays the operator's.** A named key that an unlisted site has booked is booked again. The argument above holds for it, and the manual's second step says so.
- **Tests that changed.** The expected failure, which ran the blanket form, became `a_site_that_the_copy_does_not_know_is_not_paid_twice_unless_the_key_is_named`. The others name their keys, and those that named one now force it.
  The seeded trial's operator forces a key only after a look into the books, since a gateway's log is no longer asked on its behalf.
