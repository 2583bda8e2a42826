# CLI-35: A tunnel dropped what a client wrote before its reset, if the server was not yet connected

- **Found by** an independent model tester. It mirrors [CLI-32](cli-32-reset-at-accept.md).
- **Showed as** a server that saw no connection and none of ten records, when the first SYN to it was lost.
- **Cause.** Any reset ended the attempt to connect, also one with acknowledged data before it.
- **Fix.** Such a reset waits for the connection, and then takes its place behind the data.
- **Test.** `tests/system/tunnel/test_data_before_an_early_reset_reaches_the_server.py`.
