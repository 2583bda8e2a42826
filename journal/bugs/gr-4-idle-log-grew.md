# GR-4: An idle log grew

- **Found by** an independent model tester.
- **Showed as** a log that went from 92 to 254 MiB in 48 minutes with no payment. It had 100,000 keys with deadlines three days ahead, and `--keep 10m`.
- **Cause.** To forget a segment, the keeper wrote again each key that outlasted it. The copies were forgotten after the next `--keep`, and so on.
- **Fix.** What the log writes again is a small share of what it is given: one record for eight. A segment that it cannot afford stays until its keys expire, or until new records have paid for them. Remembering for longer is always safe, and since the index is on the disk it costs little memory.
- **Tests.** `an_idle_log_writes_no_key_again_however_many_it_keeps`, and `keys_that_last_for_years_hold_up_others_only_until_those_have_paid_for_them`. [The tester's case](../../tests/system/gateway_log/test_idle_log_stays_as_long_as_it_is.py) stays at 92 MiB, and runs with `--full`.
- **Cost.** Later segments become `*.audit` files later. A segment with keys to carry is read once more, and one that waits every ten minutes. Up to 64 keys of a segment are written again for nothing, which is 23 KB for each `--keep`. Each start may write an eighth of the remembered records again.

These were weighed by reading, and not built:

| Option | Why not |
| --- | --- |
| Such keys go once into a file of their own | A new format, which a group's seats would have to share too |
| A segment waits until seven eighths of its own keys have expired | One segment of deadlines in the year 9999 would stop all forgetting |
