# KO-2, KO-4: `--new-id` took an empty folder, or a copy that was cut short

- **Found by** a model tester.
- **Showed as** stored messages gone and a booked key `not_sent`, with `/health` ok: after an archive was unpacked one level too deep (KO-2), and when the copy lacked its segment's end (KO-4).
- **Cause.** The option turned off every check of the log's length, since a backup is behind its original.
- **Fix.** It begins no log. And a copy is behind its original, but not behind its own head and tag. One that is must be named, as `--new-id=OLD`.
- **Cost.** A copy of a busy gateway can have a tag from a moment after its segment, and then needs that too.
- **Test.** `gateway_log/test_new_id_begins_no_empty_log.py` and `gateway_log/test_copy_that_was_cut_short_is_noticed.py`, which failed before.
