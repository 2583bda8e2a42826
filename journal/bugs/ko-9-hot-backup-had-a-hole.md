# KO-9: A backup of a running gateway could not be restored

- **Found by** a model tester.
- **Showed as** "damaged at byte N" from `--new-id`, whenever `tar` had stalled at the segment's unwritten end. Other such restores kept an alarm about an outbox file whose messages were all acknowledged.
- **Cause.** The copy had zeros there, and then later records. That proves damage in an original, and not in a copy.
- **Fix.** Such a copy breaks off at its hole, like [one that is cut short](ko-2-ko-4-new-id-took-anything.md), and `--new-id=OLD` goes on from there. The alarm for a file that was short at the start ends with its last message.
- **Cost.** Real damage in a copy's last segment looks the same, and that option then cuts off what follows it.
- **Test.** `a_copy_with_a_hole_goes_on_from_there_once_it_is_named`. The alarm's end has none.
- **Limit.** A copy during which a segment ended can still be refused. The manual now says how to take a backup.
