# TR-14: The alarm "TRC expires" came late

- **Found by** an independent model tester.
- **Showed as** /health saying ok with 3 h left of a TRC of 26 h.
- **Cause.** A certificate's backdating of 24 h 10 min was taken off the life of every TRC, though most are not
  backdated.
- **Fix.** The notice is a quarter of the TRC's whole validity, and 30 days at most.
- **Cost.** A backdated base TRC that lasts under 8 h alarms from its start.
- **Test.** `tests/system/health/test_expiring_trc_raises_an_alarm.py`.
