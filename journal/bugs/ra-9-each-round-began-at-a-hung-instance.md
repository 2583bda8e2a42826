# RA-9: Round after round went to the instance whose application hung

- **Found by** a model tester.
- **Showed as** `not_sent` after 130 s, beside a sound instance.
- **Cause.** Each round began with the first address, whose gateway answers probes.
- **Fix.** The instance of a voided round goes last.
- **Test.** `outcomes/test_stored_message_passes_a_hung_application.py`.
