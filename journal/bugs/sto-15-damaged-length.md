# STO-15: A damaged length in the middle of the log passed as a torn write

- **Found by** an independent model tester.
- **Showed as** a lone replica that started without an error after one flipped bit, answered with 2 of 8 saved
  segments, and cut the intact later records off its log.
- **Cause.** Only the checksum of the whole frame covered its length, and that cannot be tested when the length points
  past the end. Any such frame was taken for the last one, cut short by a crash.
- **Fix.** In version 2 of the log the length has a checksum of its own. In version 1 a frame that is cut short counts
  as damage. Intact frames past the damage are kept. The damaged file is synced under a name that no earlier one has
  before the log is replaced; it used to be overwritten, unsynced, and the log was cut even if the copy failed.
- **Cost.** 4 bytes a record. Releases 0.1 and 0.2 refuse version 2: to go back, move `store.log` away, one replica at a time.
- **Tests.** `any_wrong_byte_is_damage_and_costs_one_entry_at_most` tries every value of every byte in both versions.
  `a_damaged_length_or_version_is_set_aside_and_costs_no_other_record` uses real files.
