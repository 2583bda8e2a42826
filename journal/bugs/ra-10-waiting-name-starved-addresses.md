# RA-10: Stored messages that waited for their name starved those by address

- **Found by** a model tester.
- **Showed as** a stored message by address that was never offered, during a partition from most cores.
- **Cause.** Lines went by the set of addresses, and each round by name held the only place for 60 s.
- **Fix.** A name has a line of its own, which also stays the same as its instances change. See [the design](../where-a-name-leads.md).
- **Test.** `test_waiting_name_holds_up_no_message_by_address.py`, in `tests/system/names`.
