# RT-29: A short answer named networks that it never crossed (also RC-10)

- **Found by** an independent model tester.
- **Showed as** a carrier that had been cut off for 3 s, or one that was forbidden by then, in `answer.networks`.
- **Cause.** They were those of the call's paths, but a reply follows the session's latest packet.
- **Fix.** The path of the receipt that brought it is matched, by its interfaces, with the sender's known paths. If none is known any more, no network is named.
- **Test.** `tests/system/policy/test_answers_follow_a_payer_that_changes_its_way.py`.
