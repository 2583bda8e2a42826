# BR-4: A gateway did not stop while clients went on sending batches

- **Found by** a model tester. It still ran 75 s after SIGTERM, and answered all with 507.
- **Cause.** A stop waits until no POST is under way. A lone POST that comes after the stop began does not count, but a batch did, for all of its upload.
- **Fix.** A batch counts by the same rule.
- **Test.** `batches/test_gateway_stops_amid_a_stream_of_batches.py`.
