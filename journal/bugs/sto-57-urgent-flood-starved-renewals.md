# STO-57: One greedy host stopped its neighbours' renewals

- **Found by** an independent tester of the control plane.
- **Showed as** a gateway whose payments were all "not sent: the path servers are busy" once its segments had expired, for as long as another
  host asked for 2,000 down sets every 50 ms. A new host was served at once. The release has it too.
- **Causes.**
  - A replica sent its questions upstream strictly by need, and the need is the asker's own word. While questions of the greatest need kept the window full,
    no other left. Answers were verified in the same strict order.
  - A route whose renewal had been told busy kept that renewal's need when its last path expired.
- **Fix.** In both queues every fourth turn goes to one of the lesser needs, and within a need the most modest asker is first. A route takes on its
  new need whether or not its tries have failed.
- **Cost.** While a window is full, urgent questions get three quarters of it, not all.
- **Tests.** `a_flood_of_urgent_questions_keeps_no_other_from_being_sent_or_verified`, `a_route_whose_paths_expire_while_it_is_told_busy_asks_as_one_without_a_path`.
  `tests/system/replicas/test_greedy_host_starves_no_renewal.py` stays, since it shows the two together.
