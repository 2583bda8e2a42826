# LG-6: A restored log that started slowly called a paid key `not_sent`

- **Found by** a model tester.
- **Showed as** up to 20 of 20 paid keys `not_sent`, with a slow disk or a large outbox.
- **Cause.** Only a record's number showed that it was inherited, and the keeper wrote overdue records again before the sender had looked.
- **Fix.** The log leaves such a record alone, and the sender marks it in the record at its start.
- **Test.** `an_open_try_from_a_backup_stays_inherited_however_long_the_start_takes`.
