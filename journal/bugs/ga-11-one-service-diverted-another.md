# GA-11: A service that was down sent another's payments to the standby

- **Found by** an independent model tester.
- **Showed as** 41 of 50 payments at an instance of weight 0, while only the statements' application was down at the first.
- **Cause.** One declined offer had the payer shun that address for every name.
- **Fix.** No application, one that cannot be reached, and a name that does not lead there, count for that name alone. A full log still counts for all.
- **Test.** [The tester's case](../../tests/system/applications/test_service_that_is_down_diverts_no_other.py).
- **Cost.** If an instance's only application is down, each of its names spends an offer a second on finding that out.
