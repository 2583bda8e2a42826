# HS-1: Stored messages never reached an added instance

- **Found by** a model tester.
- **Showed as** five messages that expired while new payments passed.
- **Cause.** A round had one offer for each instance of the time of its POST.
- **Fix.** It gains one for each instance that the name adds. A round still begins in the stored order (HS-3); beginning it from the name's present instances would mend both.
- **Test.** `tests/system/names/test_stored_message_reaches_an_added_instance.py`.
