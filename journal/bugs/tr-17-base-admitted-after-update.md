# TR-17: Admitting a base TRC after its update cut new hosts off from that domain

- **Found by** an independent model tester.
- **Showed as** hosts that could never pay the domain, with no alarm.
- **Cause.** Pinning the base dropped the update, which the host had told its replica that it held.
- **Fix.** A pin keeps the TRCs that verify as updates, and a host subscribes afresh when a domain's first TRC changes. `admit`
  hands over the admission ahead of its TRC.
- **Test.** `tests/system/certificates/test_admitting_the_base_after_an_update_keeps_the_domain.py`.
