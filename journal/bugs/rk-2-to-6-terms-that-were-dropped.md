# RK-2 to RK-6: A repeat's address, `after` or name was dropped

- **Found by** a model tester.
- **Showed as** a stored message that stayed away from an address which a repeat had given (RK-2, RK-3), one that left before the key that it was to follow (RK-4, RK-5), and 422 for a paid key's first request (RK-6).
- **Cause.** Each term was taken in several places, by what was in memory just then. And all messages of a name shared one line, whatever addresses they had besides (RK-2).
- **Fix.** [One rule](../terms.md). A line is for the messages that have the same name and added addresses.
- **Tests.** `names/test_address_frees_any_stored_message_of_a_name.py`, `names/test_repeat_by_name_outlasts_a_try_by_address.py` and `outcomes/test_after_of_a_later_try_holds.py`. All fail on 7ac72b3e.
