# KW-1: The original of a moved log started, and paid a key that was `not_sent`

- **Found by** a model tester, in 3 runs of 3. 0.4 refused that start.
- **Showed** when a log with a stored message was moved with `--new-id`, the operator settled the key, and the gateway was later given its former `--state`.
- **Cause.** [One place for a log](../one-place-for-a-log.md) took `--state` at its word, and left the rest to a sentence of the changelog.
- **Fix.** A copy that takes its original's Tessa address, or its `--listen` on the same machine, notes in its head that it has taken over. At each start it then ends the original in two places: a note in the host's folder, and [a mark at the replicas](../a-witness-for-a-log.md).
  A copy at other addresses may be a drill, so it sends that mark at its first `settle`, `resend` or DELETE for the former id. `--lost-log` leaves a note. `--new-id` on an ended log is the way back, and ends the copies that had followed it.
- **Not chosen,** by argument.

| Way | Why not |
| --- | --- |
| Every `--new-id` ends the original | The manual lets a copy be tried out. A drill would stop the live gateway, and hold its outbox |
| The same `--listen` counts on any machine | `127.0.0.1:8001` on a spare machine looks like an address of the drill's own |
| Compare the heads of all known logs, as 0.4 did | It fails while the copy's disk is not mounted, and after the copy has changed its address |

- **Left.** Until then such a move looks like a drill, and so does any move before this release. See the design's next steps.
- **Tests.** `test_original_of_a_moved_log_pays_nothing_that_was_withdrawn.py`, and in `test_replicas_find_out_a_log_that_went_back.py` those of a machine with no note, of other addresses and of a drill. `place.rs` has the chains of copies.
  Of the tests that 52466622 removed, that of a damaged `owner` is back as it was meant. The others chose a log by its addresses, which nothing does now, or had kept their place under another name.
