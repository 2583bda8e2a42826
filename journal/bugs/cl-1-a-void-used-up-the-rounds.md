# CL-1, CL-5: An earlier try's void ended a stored message

- **Found by** a model tester.
- **Showed as** `not_sent` an hour early, for a stored try whose deadline was 1 ms past that of a voided one, or whose key another log had voided with a far deadline.
- **Cause.** A round's deadline had to lie between the arbiter's void and the client's deadline, so a try had as many rounds as there were milliseconds between them. And an offer that found itself void was taken to mean that the whole try was.
- **Fix.** A round's deadline is only a name, and may pass the client's; offering still ends in time. After somebody else's void, the next round takes the client's deadline, and only its void ends the message.
- **Test.** `the_void_of_an_earlier_try_ends_no_stored_message`, and `outcomes/test_stored_try_outlasts_the_void_of_an_earlier_one.py`. The trials' judge now counts such a round as its try's, which makes more `not_sent` false, not fewer.
- **Cost.** Such a message's `not_sent` may hold for a millisecond a round past its deadline, as the reply says.
