# OT-2: A restored or new log reused the names of archived segments

- **Found by** an independent model tester.
- **Showed as** 20 payments gone from an archive after the usual `mv`.
- **Cause.** The name had only the segment's number.
- **Fix.** It has the log's id too. `gateway audit` refuses a folder with two segments of one number, and says to part them.
- **Test.** `tests/system/gateway_log/test_new_log_replaces_no_archived_segment.py`.
