# STO-90: With two of three replicas dead, a new host could not pay

- **Showed as** "not sent: the path servers are busy", for as long as the sender's member or a core lacked its majority.
- **Cause.** Reading demanded a majority, which only saving needs.
- **Fix.** [A lone replica answers](../lone-replicas.md), marked partial.
- **Tests.** `tests/system/replicas/test_one_of_three_is_enough_to_pay.py`, and `sim::tests::lone`.
